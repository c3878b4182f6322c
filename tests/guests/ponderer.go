// A service that is slow to book its payments in /ledger.
// /pay has it pay without end, and compute a little between each outcome and its line.
// /work?MS has it pay once, and compute for that long.
// /spin has it compute, and pay each second with a timeout of 2 s.
// /retry has it pay once. Its first try times out after half a second, and the next comes two seconds later.
// With $FINISHES, SIGTERM has it finish /work and /retry, and exit with 0.
package main

import (
	"fmt"
	"log"
	"net/http"
	"net/url"
	"os"
	"os/signal"
	"strconv"
	"sync"
	"syscall"
	"time"
)

func compute(milliseconds int) {
	for began := time.Now(); time.Since(began) < time.Duration(milliseconds)*time.Millisecond; {
	}
}

var life = time.Now().UnixNano()

func form(number int) url.Values {
	return url.Values{"number": {fmt.Sprint(number)}, "key": {fmt.Sprint(life, number)}, "value": {"paid"}}
}

func post(number int) {
	response, err := http.PostForm(os.Getenv("KEEL_OUTLET_URL"), form(number))
	if err != nil {
		log.Fatal(err)
	}
	response.Body.Close()
}

func main() {
	ledger, _ := os.OpenFile("/ledger", os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if line := os.Getenv("OPENING_LINE"); line != "" {
		fmt.Fprintln(ledger, line)
	}
	var working sync.WaitGroup
	if os.Getenv("FINISHES") != "" {
		terms := make(chan os.Signal, 1)
		signal.Notify(terms, syscall.SIGTERM)
		go func() {
			<-terms
			working.Wait()
			os.Exit(0)
		}()
	}
	http.HandleFunc("/pay", func(http.ResponseWriter, *http.Request) {
		go func() {
			for number := 1; ; number++ {
				post(number)
				for step := 0; step < 80; step++ { // A stop cuts only one step short.
					compute(1)
				}
				fmt.Fprintln(ledger, number)
			}
		}()
	})
	http.HandleFunc("/work", func(_ http.ResponseWriter, r *http.Request) {
		milliseconds, _ := strconv.Atoi(r.URL.RawQuery)
		working.Add(1)
		go func() {
			defer working.Done()
			post(1)
			compute(milliseconds)
			fmt.Fprintln(ledger, 1)
		}()
	})
	http.HandleFunc("/spin", func(http.ResponseWriter, *http.Request) {
		go compute(60000)
		go func() {
			client := http.Client{Timeout: 2 * time.Second}
			for number := 1; ; number++ {
				form := url.Values{"number": {fmt.Sprint(number)}, "key": {fmt.Sprint(life, number)}, "value": {"paid"}}
				go func() {
					for ; ; time.Sleep(time.Second) {
						if _, err := client.PostForm(os.Getenv("KEEL_OUTLET_URL"), form); err == nil {
							return
						}
					}
				}()
				time.Sleep(time.Second)
			}
		}()
	})
	http.HandleFunc("/retry", func(http.ResponseWriter, *http.Request) {
		working.Add(1)
		go func() {
			defer working.Done()
			client := http.Client{Timeout: 500 * time.Millisecond}
			if _, err := client.PostForm(os.Getenv("KEEL_OUTLET_URL"), form(1)); err != nil {
				time.Sleep(2 * time.Second)
				post(1)
			}
			fmt.Fprintln(ledger, 1)
		}()
	})
	log.Fatal(http.ListenAndServe(":8080", nil))
}
