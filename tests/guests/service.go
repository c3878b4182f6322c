// An HTTP service that shows what it was sent, and misbehaves when asked to.
package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var (
	requests atomic.Int64
	holding  atomic.Int64
	listener net.Listener
	released = make(chan bool)
)

func number(text string) int {
	n, _ := strconv.Atoi(text)
	return n
}

func serveAfter(wait time.Duration) {
	time.Sleep(wait)
	var err error
	if listener, err = net.Listen("tcp", os.Getenv("LISTEN")); err != nil {
		panic(err)
	}
	http.Serve(listener, http.HandlerFunc(handle))
}

// Tries until the outlet answers within `patience`.
func swap(outlet, form string, patience time.Duration) (answer map[string]any) {
	client := http.Client{Timeout: patience}
	for tries := 1; ; tries++ {
		response, err := client.Post(os.Getenv("KEEL_OUTLET_URL")+outlet, "", strings.NewReader(form))
		if err != nil {
			continue
		}
		body, err := io.ReadAll(response.Body)
		response.Body.Close()
		if err == nil {
			return map[string]any{"status": response.StatusCode, "found": response.Header.Get("Keel-Found"),
				"body": string(body), "tries": tries}
		}
	}
}

// Makes swaps, many at once. The nth has the number base + n * step, and is refused if n is even.
func swapMany(count, atOnce, base, step int) map[string]int {
	statuses := map[string]int{}
	var lock sync.Mutex
	var last atomic.Int64
	var group sync.WaitGroup
	for i := 0; i < atOnce; i++ {
		group.Add(1)
		go func() {
			defer group.Done()
			for n := last.Add(1); n <= int64(count); n = last.Add(1) {
				answer := swap("", fmt.Sprintf("number=%d&key=many%d&value=v%s", base+int(n)*step, n, []string{"&expected=x", ""}[n%2]), 0)
				lock.Lock()
				statuses[fmt.Sprint(answer["status"])]++
				lock.Unlock()
			}
		}()
	}
	group.Wait()
	return statuses
}

func handle(w http.ResponseWriter, r *http.Request) {
	count := requests.Add(1)
	body, _ := io.ReadAll(r.Body)
	query := r.URL.Query()
	if strings.HasPrefix(r.URL.Path, "/hold/") {
		r.URL.Path = "/hold"
	}
	switch r.URL.Path {
	case "/raw": // The body is all that it sends back.
		connection, _, _ := w.(http.Hijacker).Hijack()
		connection.Write(body)
		connection.Close()
	case "/receipt": // It has a length if `sized` is given, and otherwise comes in chunks.
		if query.Has("sized") {
			w.Header().Set("Content-Length", query.Get("bytes"))
		}
		w.Write(bytes.Repeat([]byte{byte(count)}, number(query.Get("bytes"))))
	case "/rest":
		listener.Close()
		go serveAfter(500 * time.Millisecond)
	case "/hold":
		holding.Add(1)
		select {
		case <-released:
		case <-r.Context().Done():
		}
		holding.Add(-1)
	case "/holding":
		fmt.Fprint(w, holding.Load())
	case "/release":
		close(released)
	case "/swap":
		time.Sleep(time.Duration(number(query.Get("idle_ms"))) * time.Millisecond)
		defer runtime.KeepAlive(bytes.Repeat([]byte{1}, 1024*number(query.Get("kib"))))
		json.NewEncoder(w).Encode(swap(query.Get("outlet"), string(body), time.Duration(number(query.Get("ms")))*time.Millisecond))
	case "/many":
		json.NewEncoder(w).Encode(swapMany(number(query.Get("count")), number(query.Get("at_once")),
			number(query.Get("base")), 1+number(query.Get("gap"))))
	default:
		echo := map[string]any{"method": r.Method, "path": r.RequestURI, "headers": r.Header, "size": len(body),
			"count": count, "environment": os.Environ()}
		if len(body) < 1000 {
			echo["body"] = body
		}
		json.NewEncoder(w).Encode(echo)
	}
}

func main() {
	go func() {
		for range time.Tick(time.Duration(number(os.Getenv("TICK_MS"))) * time.Millisecond) {
		}
	}()
	go serveAfter(time.Duration(number(os.Getenv("LISTEN_AFTER_MS"))) * time.Millisecond)
	select {}
}
