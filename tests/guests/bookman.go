// A service whose releases differ in their variables.
//
// With LEDGER it keeps a connection there, and writes a line as it starts and another at SIGTERM. It exits with
// 1 if that fails. BROKEN names the VM in which it exits at once.
package main

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"
)

var release, vm = os.Getenv("RELEASE"), os.Getenv("KEEL_VM")

func must(err error) {
	if err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
}

func book(ledger net.Conn, what string) {
	if ledger != nil {
		fmt.Fprintln(ledger, vm, release, what)
		_, err := bufio.NewReader(ledger).ReadString('\n')
		must(err)
	}
}

func main() {
	if os.Getenv("BROKEN") == vm {
		os.Exit(1)
	}
	terms := make(chan os.Signal, 1)
	signal.Notify(terms, syscall.SIGTERM)
	var ledger net.Conn
	if address := os.Getenv("LEDGER"); address != "" {
		var err error
		ledger, err = net.Dial("tcp", address)
		must(err)
	}
	book(ledger, "began")

	var orders atomic.Int64
	http.HandleFunc("/release", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, release) })
	http.HandleFunc("/order", func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusConflict)
		fmt.Fprint(w, orders.Add(1))
	})
	http.HandleFunc("/dial", func(w http.ResponseWriter, r *http.Request) {
		connection, err := net.DialTimeout("tcp", r.URL.RawQuery, 20*time.Second)
		if err == nil {
			connection.Close()
		}
		fmt.Fprint(w, err == nil)
	})
	go http.ListenAndServe(":8080", nil)
	<-terms
	book(ledger, "ended")
}
