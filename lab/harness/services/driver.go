// The parts of the benchmark that Python is too slow for.
//
//	driver load FOLDER URL FORM RATE IN_FLIGHT SECONDS    prints each instruction's key, and when it was due
//	driver outlet FOLDER BANK ADDRESS                     lets a native service make its swaps at keel-bank
//
// FOLDER has the certificates. A RATE of 0 sends as fast as the replies come.
package main

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"math/rand"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func client(folder string) *http.Client {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(must(os.ReadFile(folder + "/ca.pem")))
	own := must(tls.LoadX509KeyPair(folder+"/certificate.pem", folder+"/key.pem"))
	return &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256,
		TLSClientConfig: &tls.Config{RootCAs: roots, Certificates: []tls.Certificate{own}}}}
}

func call(c *http.Client, method, url, body string) []byte {
	response := must(c.Do(must(http.NewRequest(method, url, strings.NewReader(body)))))
	defer response.Body.Close()
	text := must(io.ReadAll(response.Body))
	if response.StatusCode != http.StatusOK {
		log.Fatalf("%s gave %s: %s", url, response.Status, text)
	}
	return text
}

// Arrivals are a Poisson process, and an instruction that finds no free client is late from when it was due.
func load(c *http.Client, url, form string, rate, inFlight, seconds int) {
	run := time.Now().UnixNano()
	due := make(chan time.Time, rate*seconds)
	lines := make([]bytes.Buffer, inFlight)
	var clients sync.WaitGroup
	for i := range lines {
		clients.Add(1)
		go func(i int) {
			defer clients.Done()
			number := 0
			for at := range due {
				number++
				key := fmt.Sprintf("k%dx%dx%d", run, i, number)
				reply := call(c, "PUT", fmt.Sprintf("%s/c%dx%d/%d", url, run, i, number), fmt.Sprintf(form, key))
				if !bytes.HasPrefix(reply, []byte("settled ")) && !bytes.HasSuffix(reply, []byte("7\n")) {
					log.Fatalf("%s got %q", key, reply)
				}
				fmt.Fprintln(&lines[i], key, at.UnixNano())
			}
		}(i)
	}
	for at, end := time.Now(), time.Now().Add(time.Duration(seconds)*time.Second); at.Before(end); due <- at {
		if rate == 0 {
			at = time.Now()
		} else {
			at = at.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(rate)))
			sleepUntil(at)
		}
	}
	close(due)
	clients.Wait()
	out := bufio.NewWriter(os.Stdout)
	for i := range lines {
		lines[i].WriteTo(out)
	}
	out.Flush()
}

// time.Sleep can be a millisecond late.
func sleepUntil(at time.Time) {
	if left := time.Until(at); left > 0 {
		span := syscall.NsecToTimespec(int64(left))
		syscall.Nanosleep(&span, nil)
	}
}

// Each swap in flight has a stream to itself, so none waits for another.
func outlet(c *http.Client, bank, address string) {
	type stream struct {
		url  string
		last int
	}
	free := make(chan stream, 64)
	for i := 0; i < cap(free); i++ {
		url := fmt.Sprintf("https://%s/v1/streams/native-%d-%d", bank, os.Getpid(), i)
		call(c, "POST", url+"/open", `{"generation": 1, "attempt": 1}`)
		free <- stream{url, 0}
	}
	log.Fatal(http.ListenAndServe(address, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		s := <-free
		swap := map[string][]byte{"key": []byte(r.FormValue("key")), "value": []byte(r.FormValue("value"))}
		batch := map[string]any{"generation": 1, "attempt": 1, "first": s.last + 1, "settled": s.last,
			"requests": []any{swap}}
		call(c, "POST", s.url+"/send", string(must(json.Marshal(batch))))
		free <- stream{s.url, s.last + 1}
	})))
}

func main() {
	a := os.Args
	if a[1] == "outlet" {
		outlet(client(a[2]), a[3], a[4])
	}
	load(client(a[2]), a[3], a[4], must(strconv.Atoi(a[5])), must(strconv.Atoi(a[6])), must(strconv.Atoi(a[7])))
}
