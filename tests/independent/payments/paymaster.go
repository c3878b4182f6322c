// A service that passes each payment one hop on, and books that in a file. It never retries, and recognises
// no repeat. Each run draws a new random mark, so one that was repeated or undone shows at the bank.
package main

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"sync/atomic"
)

type Order struct {
	Reference string   `json:"reference"`
	Route     []string `json:"route,omitempty"` // The outlets still to go through. The last is a bank.
	Marks     string   `json:"to"`              // Of the hops so far. The bank keeps them as the payee.
	Amount    int64    `json:"amount"`
}

type Entry struct {
	Reference string `json:"reference"`
	Step      int64  `json:"step"`
	Caller    string `json:"caller"`
	Marks     string `json:"marks"`
	Status    int    `json:"status"`
	Id        int64  `json:"id"`
}

var steps atomic.Int64

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func pass(order Order, caller string) Entry {
	mark := make([]byte, 4)
	must(rand.Read(mark))
	step, marks := steps.Add(1), fmt.Sprintf("%s/%x", order.Marks, mark)
	body := must(json.Marshal(Order{order.Reference, order.Route[1:], marks, step}))
	url := os.Getenv("KEEL_OUTLET_URL") + "/" + order.Route[0] + "/payments"
	request := must(http.NewRequest("POST", url, bytes.NewReader(body)))
	request.GetBody = nil // Or Go might retry.
	if step%2 == 0 {      // The others get Keel's own keys.
		request.Header.Set("Idempotency-Key", order.Reference+marks)
	}
	response := must(http.DefaultClient.Do(request))
	defer response.Body.Close()
	var next Entry
	if response.StatusCode < 300 {
		must(0, json.NewDecoder(response.Body).Decode(&next))
	}
	return Entry{order.Reference, step, caller, marks, response.StatusCode, next.Id}
}

func main() {
	http.DefaultTransport.(*http.Transport).MaxIdleConnsPerHost = 100
	book := must(os.Create("/tmp/book"))
	panic(http.ListenAndServe(":8080", http.HandlerFunc(func(reply http.ResponseWriter, request *http.Request) {
		var order Order
		must(0, json.NewDecoder(request.Body).Decode(&order))
		line := append(must(json.Marshal(pass(order, request.Header.Get("Keel-Caller")))), '\n')
		must(book.Write(line))
		reply.Write(line)
	})))
}
