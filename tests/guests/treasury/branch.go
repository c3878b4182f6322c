// Debits by a swap, and has the VM at its outlet `head` make the credit. Both VMs run this program, which is
// `between-requests`, and drains its server at SIGTERM.
package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/signal"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

var number int64

func post(outlet, body string) bool {
	response, err := http.Post(os.Getenv("KEEL_OUTLET_URL")+outlet, "text/plain", strings.NewReader(body))
	if err != nil {
		panic(err)
	}
	defer response.Body.Close()
	_, err = io.ReadAll(response.Body)
	return err == nil && response.StatusCode == 200
}

func pay(transfer, leg string) bool {
	return post("/default", fmt.Sprintf("number=%d&key=%s.%s.%d&value=%s", atomic.AddInt64(&number, 1), transfer,
		leg, time.Now().UnixNano(), leg))
}

func main() {
	http.HandleFunc("/exit", func(http.ResponseWriter, *http.Request) { os.Exit(1) })
	http.HandleFunc("/credit", func(w http.ResponseWriter, r *http.Request) {
		transfer, _ := io.ReadAll(r.Body)
		pay(string(transfer), "credit")
	})
	http.HandleFunc("/transfer", func(w http.ResponseWriter, r *http.Request) {
		var transfer string
		var pause time.Duration
		fmt.Fscan(r.Body, &transfer, &pause)
		pay(transfer, "debit")
		time.Sleep(pause * time.Millisecond)
		if !post("/head/credit", transfer) {
			panic("the credit is in doubt")
		}
		fmt.Fprintln(w, "done")
	})
	ending, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	server := http.Server{Addr: ":8080"}
	go server.ListenAndServe()
	<-ending.Done()
	server.Shutdown(context.Background())
}
