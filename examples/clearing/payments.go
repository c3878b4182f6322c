// A payment service with no Keel library, no database, and no notion of retries or idempotency keys.
//
//	POST /payments    {"reference": TEXT, "to": TEXT, "amount": CENTS} pays at the bank, and gives its answer
//	GET  /payments    lists the bank's receipts
//	GET  /release     says which release this is
//
// BANK_URL is the bank's address. In a VM it is the outlet clearbank.
// The receipts are a variable, which a failover keeps. RECEIPTS names a file that passes them to the next release.
package main

import (
	"bytes"
	"encoding/json"
	"io"
	"log"
	"net/http"
	"os"
	"sync"
)

var release = "1" // go build -ldflags '-X main.release=2' makes another.

type service struct {
	bank     string
	lock     sync.Mutex
	receipts []json.RawMessage
	file     io.Writer
}

func (s *service) openReceipts(path string) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		log.Fatal(err)
	}
	for earlier := json.NewDecoder(file); earlier.More(); {
		var receipt json.RawMessage
		if err := earlier.Decode(&receipt); err != nil {
			log.Fatal(err)
		}
		s.receipts = append(s.receipts, receipt)
	}
	s.file = file
}

func (s *service) pay(order []byte) (int, []byte, error) {
	response, err := http.Post(s.bank+"/payments", "application/json", bytes.NewReader(order))
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	receipt, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode == http.StatusCreated {
		s.lock.Lock()
		defer s.lock.Unlock()
		s.receipts = append(s.receipts, append([]byte(nil), receipt...))
		if _, err := s.file.Write(receipt); err != nil {
			log.Fatal(err) // To answer would say that the payment is recorded.
		}
	}
	return response.StatusCode, receipt, err
}

func (s *service) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	if r.Method != http.MethodPost {
		s.lock.Lock()
		receipts := s.receipts
		s.lock.Unlock()
		json.NewEncoder(w).Encode(receipts)
	} else if order, err := io.ReadAll(r.Body); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
	} else if status, receipt, err := s.pay(order); err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
	} else {
		w.WriteHeader(status)
		w.Write(receipt)
	}
}

func main() {
	bank, given := os.LookupEnv("BANK_URL")
	if !given {
		bank = os.Getenv("KEEL_OUTLET_URL") + "/clearbank"
	}
	payments := &service{bank: bank, receipts: []json.RawMessage{}, file: io.Discard}
	if path, given := os.LookupEnv("RECEIPTS"); given {
		payments.openReceipts(path)
	}
	http.Handle("/payments", payments)
	http.HandleFunc("/release", func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, release) })
	log.Fatal(http.ListenAndServe(":8080", nil))
}
