// An ordinary payment service. It pays for each request to /pay, and a background thread makes one more payment
// each second. It pays by a swap, or by a call with a key if $OUTLET names an outlet. It uses a new connection and
// a short timeout for each try, and repeats a try until it has the outcome. At SIGTERM it finishes its payments,
// and exits with 0. With $ONLY_ON_REQUEST it has no background thread, and does not handle SIGTERM.
//
// At /drop it asks twice for one outcome, as it does by itself whenever net/http has dropped a response.
// At /later it answers first, and then does that several times for one payment.
package main

import (
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/signal"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

var numbers atomic.Int64
var paying sync.RWMutex
var client = http.Client{Timeout: 40 * time.Millisecond, Transport: &http.Transport{DisableKeepAlives: true}}

func try(address, name, body string) error {
	request, _ := http.NewRequest("POST", address, strings.NewReader(body))
	request.Header.Set("Idempotency-Key", name)
	response, err := client.Do(request)
	if err == nil {
		_, err = io.ReadAll(response.Body)
		response.Body.Close()
	}
	return err
}

func pay(name string, drops int) {
	paying.RLock()
	defer paying.RUnlock()
	address, body := os.Getenv("KEEL_OUTLET_URL"), fmt.Sprintf("number=%d&key=%s&value=%s", numbers.Add(1), name, name)
	if outlet := os.Getenv("OUTLET"); outlet != "" {
		address, body = address+"/"+outlet+"/credit", name
	}
	for ; ; time.Sleep(50 * time.Millisecond) {
		if try(address, name, body) != nil {
			fmt.Println("tries", name, "again")
			continue
		}
		if drops--; drops < 0 {
			break
		}
	}
	fmt.Println("booked", name)
}

func main() {
	if os.Getenv("ONLY_ON_REQUEST") == "" {
		terms := make(chan os.Signal, 1)
		signal.Notify(terms, syscall.SIGTERM)
		go func() {
			<-terms
			paying.Lock()
			os.Exit(0)
		}()
		go func() {
			for ; ; time.Sleep(time.Second) {
				pay(fmt.Sprint("sweep-", time.Now().UnixNano()), 0)
			}
		}()
	}
	http.HandleFunc("/pay", func(_ http.ResponseWriter, r *http.Request) { pay(r.URL.RawQuery, 0) })
	http.HandleFunc("/drop", func(http.ResponseWriter, *http.Request) { pay(fmt.Sprint("drop-", time.Now().UnixNano()), 1) })
	http.HandleFunc("/later", func(_ http.ResponseWriter, r *http.Request) { go pay(r.URL.RawQuery, 5) })
	http.HandleFunc("/health", func(http.ResponseWriter, *http.Request) {})
	log.Fatal(http.ListenAndServe(":8080", nil))
}
