// A transfer is a debit, a pause and a credit, and is then booked. At its start the program finishes a queued
// one that is not booked, and debits again unless the owed list has the debit.
//
// AT_TERM says what it does at SIGTERM before it exits with 0: "quit" nothing, "wait" finishes its transfers,
// and "begin" starts one. With "ignore" it goes on. With OPENING it begins a transfer, and never listens.
package main

import (
	"fmt"
	"io"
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
var work sync.WaitGroup
var termed = make(chan struct{})
var outlet = os.Getenv("KEEL_OUTLET_URL")

func body(r *http.Response, err error) string {
	if err != nil {
		os.Exit(1)
	}
	defer r.Body.Close()
	text, _ := io.ReadAll(r.Body)
	return string(text)
}

func send(name string) {
	form := fmt.Sprintf("number=%d&key=%s@%d&value=%s", numbers.Add(1), name, time.Now().UnixNano(), name)
	body(http.Post(outlet, "text/plain", strings.NewReader(form)))
}

func debit() {
	send("debit")
	os.WriteFile("/log", []byte("sent"), 0o600) // Not every write is a booking.
	fmt.Println("debited")
}

func credit() {
	send("credit")
	os.Remove("/queue")
	fmt.Println("credited")
}

func transfer(pause time.Duration) {
	debit()
	time.Sleep(pause)
	credit()
}

func inBackground(pause time.Duration) {
	os.WriteFile("/queue", nil, 0o600)
	work.Add(1)
	go func() {
		time.Sleep(200 * time.Millisecond)
		transfer(pause)
		work.Done()
	}()
}

// The query is the pause, as in /now?20ms.
func withPause(act func(time.Duration)) http.HandlerFunc {
	return func(_ http.ResponseWriter, r *http.Request) {
		pause, _ := time.ParseDuration(r.URL.RawQuery)
		act(pause)
	}
}

func awaitTerm(terms chan os.Signal, mode string) {
	<-terms
	close(termed)
	switch mode {
	case "ignore":
		return
	case "begin":
		inBackground(time.Hour)
		time.Sleep(time.Second)
	case "begin-and-wait":
		inBackground(time.Second)
		work.Wait()
	case "wait":
		work.Wait()
	}
	os.Exit(0)
}

func main() {
	if _, err := os.Stat("/queue"); err == nil {
		if !strings.Contains(body(http.Get(outlet+"?owed")), "value=debit") {
			debit()
		}
		credit()
	}
	http.Handle("/now", withPause(transfer))
	http.Handle("/later", withPause(inBackground))
	http.Handle("/timeout", http.TimeoutHandler(withPause(transfer), time.Second, ""))
	// Its handler gives up at SIGTERM, and still answers.
	http.HandleFunc("/cancelled", func(w http.ResponseWriter, _ *http.Request) {
		work.Add(1)
		debit()
		<-termed
		w.Header().Set("Content-Length", "0")
		w.WriteHeader(http.StatusInternalServerError)
		w.(http.Flusher).Flush()
		time.AfterFunc(time.Second, work.Done)
	})
	http.HandleFunc("/panic", func(http.ResponseWriter, *http.Request) { debit(); panic(http.ErrAbortHandler) })
	http.HandleFunc("/large", func(w http.ResponseWriter, _ *http.Request) {
		debit()
		w.Write(make([]byte, 2<<20))
		time.Sleep(time.Hour)
	})
	// Only the end of its connection would end this response.
	http.HandleFunc("/progress", func(w http.ResponseWriter, _ *http.Request) {
		connection, _, _ := w.(http.Hijacker).Hijack()
		debit()
		fmt.Fprint(connection, "HTTP/1.0 200 OK\r\n\r\ndebited\n")
		os.Exit(0)
	})
	http.HandleFunc("/refuse", func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	http.HandleFunc("/recycle", func(http.ResponseWriter, *http.Request) {
		time.AfterFunc(200*time.Millisecond, func() {
			if os.Getenv("AT_TERM") == "wait" {
				work.Wait()
			}
			os.Exit(0)
		})
	})
	http.HandleFunc("/crash", func(http.ResponseWriter, *http.Request) { os.Exit(1) })
	if mode := os.Getenv("AT_TERM"); mode != "" {
		terms := make(chan os.Signal, 1)
		signal.Notify(terms, syscall.SIGTERM)
		go awaitTerm(terms, mode)
	}
	if os.Getenv("OPENING") != "" {
		work.Add(1)
		debit()
		<-termed
		if os.Getenv("OPENING") == "finishes" {
			credit()
			work.Done()
		}
		time.Sleep(time.Hour)
	}
	http.ListenAndServe(":8080", nil)
}
