// A service that goes wrong as the variable FLAW says, and otherwise tells which release it is.
package main

import (
	"fmt"
	"log"
	"net/http"
	"net/url"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

func main() {
	flaw := os.Getenv("FLAW")
	if _, err := os.Stat("/app/broken"); err == nil {
		flaw = "exits"
	}
	began := time.Now()
	var requests atomic.Int64
	http.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		switch {
		case flaw == "panics":
			panic(http.ErrAbortHandler)
		case flaw == "exits":
			os.Exit(1)
		case flaw == "finds nothing":
			w.WriteHeader(404)
		case flaw == "hangs":
			time.Sleep(time.Hour)
		case flaw == "some 500s" && requests.Add(1)%4 == 0:
			w.WriteHeader(500)
		}
		fee, _ := os.ReadFile("/app/fee")
		fmt.Fprintf(w, "fee=%s TOKEN=%s KEY=%s", fee, os.Getenv("TOKEN"), os.Getenv("KEY"))
	})
	var books sync.Mutex
	http.HandleFunc("/pay", func(_ http.ResponseWriter, r *http.Request) {
		if flaw == "cannot pay" {
			panic(http.ErrAbortHandler)
		}
		books.Lock()
		defer books.Unlock()
		form := url.Values{"number": {"1"}, "key": {r.URL.RawQuery}, "value": {"paid"}}
		if _, err := http.PostForm(os.Getenv("KEEL_OUTLET_URL"), form); err != nil {
			log.Fatal(err)
		}
		if flaw == "pays and exits" {
			os.Exit(1)
		}
	})
	http.HandleFunc("/remove", func(http.ResponseWriter, *http.Request) {
		if err := os.Remove("/app/fee"); err != nil {
			log.Fatal(err)
		}
	})
	http.HandleFunc("/health", func(w http.ResponseWriter, _ *http.Request) {
		books.Lock()
		defer books.Unlock()
		if flaw == "unhealthy" || flaw == "warms up" && time.Since(began) < time.Second {
			w.WriteHeader(503)
		}
	})
	http.HandleFunc("/write", func(_ http.ResponseWriter, r *http.Request) {
		if err := os.WriteFile("/app/fee", []byte(r.URL.RawQuery), 0o644); err != nil {
			log.Fatal(err)
		}
	})
	address := ":8080"
	if flaw == "wrong port" {
		address = ":8081"
	}
	if flaw == "starts slowly" {
		time.Sleep(2 * time.Second)
	}
	log.Fatal(http.ListenAndServe(address, nil))
}
