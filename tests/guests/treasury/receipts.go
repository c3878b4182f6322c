// Streams a statement of ?kib= KiB between a transfer's legs. It is `between-requests`, and dies at SIGTERM.
package main

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"sync/atomic"
	"time"
)

var number int64

func pay(transfer, leg string) {
	form := url.Values{
		"number": {fmt.Sprint(atomic.AddInt64(&number, 1))},
		"key":    {fmt.Sprintf("%s.%s.%d", transfer, leg, time.Now().UnixNano())},
		"value":  {leg},
	}
	for {
		if response, err := http.PostForm(os.Getenv("KEEL_OUTLET_URL"), form); err == nil {
			_, err = io.ReadAll(response.Body)
			response.Body.Close()
			if err == nil {
				return
			}
		}
	}
}

func main() {
	http.HandleFunc("/exit", func(http.ResponseWriter, *http.Request) { os.Exit(1) })
	http.HandleFunc("/transfer", func(w http.ResponseWriter, r *http.Request) {
		var transfer string
		var pause time.Duration
		fmt.Fscan(r.Body, &transfer, &pause)
		kib, _ := strconv.Atoi(r.URL.Query().Get("kib"))
		pay(transfer, "debit")
		w.Write(bytes.Repeat([]byte("."), kib*1024))
		time.Sleep(pause * time.Millisecond)
		pay(transfer, "credit")
		fmt.Fprintln(w, "done")
	})
	panic(http.ListenAndServe(":8080", nil))
}
