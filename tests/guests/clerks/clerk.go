// tests/test_clerks.py says what the clerks do.
package main

import (
	"fmt"
	"log"
	"net/http"
	"net/url"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

var numbers atomic.Int64
var client = http.Client{Timeout: 100 * time.Millisecond}
var ledger, _ = os.OpenFile("/ledger", os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
var working sync.RWMutex

func pay(key string) {
	working.RLock()
	defer working.RUnlock()
	form := url.Values{"number": {fmt.Sprint(numbers.Add(1))}, "key": {key}, "value": {"paid"}}
	for ; ; time.Sleep(50 * time.Millisecond) {
		if response, err := client.PostForm(os.Getenv("KEEL_OUTLET_URL"), form); err == nil {
			response.Body.Close()
			fmt.Fprintf(ledger, "%s %d\n", key, response.StatusCode)
			return
		}
	}
}

func main() {
	for worker := 0; worker < 3 && os.Getenv("MANNER") != "idle"; worker++ {
		go func() {
			for ; ; time.Sleep(20 * time.Millisecond) {
				pay(fmt.Sprint("go-", time.Now().UnixNano()))
			}
		}()
	}
	if os.Getenv("MANNER") == "graceful" {
		terms := make(chan os.Signal, 1)
		signal.Notify(terms, syscall.SIGTERM)
		go func() {
			<-terms
			working.Lock()
			os.Exit(0)
		}()
	}
	http.HandleFunc("/pay", func(_ http.ResponseWriter, r *http.Request) { pay(r.URL.RawQuery) })
	http.HandleFunc("/crash", func(http.ResponseWriter, *http.Request) { syscall.Kill(os.Getpid(), syscall.SIGKILL) })
	http.HandleFunc("/ledger", func(w http.ResponseWriter, _ *http.Request) {
		lines, _ := os.ReadFile("/ledger")
		w.Write(lines)
	})
	log.Fatal(http.ListenAndServe(":8080", nil))
}
