// A service that makes each leg of a transfer with net/http, and books what it was told. It retries under the
// leg's key, and recognises no repeat itself. At SIGTERM it finishes its requests. teller.py is its twin.
package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/signal"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

type Order struct {
	Request    string   `json:"request"` // The client's key.
	Reference  string   `json:"reference"`
	Amount     int      `json:"amount"`
	Legs       []string `json:"legs"` // Each is an outlet, or "VM>OUTLET".
	PatienceMs int      `json:"patience_ms"`
}

type Line struct {
	Kind      string `json:"kind"`
	Run       string `json:"run"`
	Reference string `json:"reference"`
	Status    int    `json:"status"`
	Error     string `json:"error"`
	Text      string `json:"text"`
}

var (
	outlets = os.Getenv("KEEL_OUTLET_URL")
	file    = must(os.OpenFile("/book", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644))
	numbers atomic.Int64
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func book(line Line) { must(file.Write(append(must(json.Marshal(line)), '\n'))) }

func post(path, body, run, reference string, patience time.Duration) (Line, error) {
	request := must(http.NewRequest("POST", outlets+path, strings.NewReader(body)))
	request.Header.Set("Idempotency-Key", reference)
	request.Header.Set("X-Request-Id", run)
	response, err := (&http.Client{Timeout: patience}).Do(request)
	if err != nil {
		return Line{}, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	why := response.Header.Get("Keel-Error")
	return Line{"told", run, reference, response.StatusCode, why, strings.TrimSpace(string(text))}, err
}

func pay(order Order, leg int, run string) bool {
	reference, route := fmt.Sprint(order.Reference, ".", leg), strings.Split(order.Legs[leg], ">")
	path := "/" + route[0] + "/pay/" + reference
	body := string(must(json.Marshal(Order{reference, reference, order.Amount, route[1:], order.PatienceMs})))
	if route[0] == "default" {
		path, body = "/default", fmt.Sprintf("number=%d&key=%s&value=%s", numbers.Add(1), reference, run)
	}
	patience, failures := time.Duration(order.PatienceMs)*time.Millisecond, 0
	for {
		told, err := post(path, body, run, reference, patience)
		if err != nil {
			patience *= 2
			continue
		}
		book(told)
		if told.Status >= 500 {
			failures++
		}
		if failures == 2 || told.Status < 500 && told.Status != 429 {
			return told.Status < 500
		}
	}
}

func serve(reply http.ResponseWriter, request *http.Request) {
	var order Order
	must(0, json.NewDecoder(request.Body).Decode(&order))
	if order.Reference == "crash" {
		os.Exit(1)
	}
	random := make([]byte, 8)
	must(rand.Read(random))
	run, status := fmt.Sprintf("%x", random), 200
	if request.Header.Get("Keel-Caller") != "" && random[0] < 16 {
		status = 429
	} else {
		book(Line{Kind: "began", Run: run, Reference: order.Reference, Text: order.Request})
		for leg := range order.Legs {
			if !pay(order, leg, run) {
				status = 500
			}
		}
	}
	book(Line{Kind: "answered", Run: run, Reference: order.Reference, Status: status})
	reply.WriteHeader(status)
	io.WriteString(reply, run)
}

func reconcile() {
	for {
		entries := strings.Fields(string(must(io.ReadAll(must(http.Get(outlets + "?owed")).Body))))
		if len(entries) == 0 {
			return
		}
		var entry url.Values
		for _, text := range entries {
			entry = must(url.ParseQuery(text))
			book(Line{Kind: "owed", Reference: entry.Get("key"), Text: entry.Get("outcome")})
		}
		must(http.Post(outlets+"?acknowledge="+entry.Get("id"), "", nil)).Body.Close()
	}
}

func main() {
	http.DefaultTransport.(*http.Transport).MaxIdleConnsPerHost = 100
	term := make(chan os.Signal, 1)
	signal.Notify(term, syscall.SIGTERM)
	book(Line{Kind: "started"})
	if os.Getenv("RECONCILES") != "" {
		reconcile()
	}
	server := &http.Server{Addr: ":8080", Handler: http.HandlerFunc(serve)}
	go server.ListenAndServe()
	<-term
	server.Shutdown(context.Background())
}
