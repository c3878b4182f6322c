// The three programs of the benchmark.
//
//	parts service                    the guest: it echoes a request, at /swap after a swap and at /call, /slow or /vm after a call
//	parts receiver FOLDER ADDRESS    an HTTPS service that syncs each call to a file, as keel-bank does
//	parts load FOLDER ADDRESS WAY PATH BYTES CLIENTS SECONDS    prints the nanoseconds of each round trip
//
// FOLDER has the certificates. WAY is inbox, gateway or keyed.
package main

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func bodyOf(response *http.Response) []byte {
	defer response.Body.Close()
	text := must(io.ReadAll(response.Body))
	if response.StatusCode != http.StatusOK {
		log.Fatalf("%s gave %s: %s", response.Request.URL, response.Status, text)
	}
	return text
}

func service() {
	client := http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256}}
	outlet := os.Getenv("KEEL_OUTLET_URL")
	urls := map[string]string{"/swap": outlet, "/call": outlet + "/receiver/0", "/slow": outlet + "/receiver/200",
		"/vm": outlet + "/peer/"}
	var number atomic.Int64
	log.Fatal(http.ListenAndServe(":8080", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body := make([]byte, r.ContentLength)
		must(io.ReadFull(r.Body, body))
		if url, pays := urls[r.URL.Path]; pays {
			form := fmt.Sprintf("number=%[1]d&key=k%[1]d&value=7", number.Add(1))
			bodyOf(must(client.Post(url, "application/x-www-form-urlencoded", strings.NewReader(form))))
		}
		w.Header().Set("Content-Length", strconv.Itoa(len(body)))
		w.Write(body)
	})))
}

func receiver(folder, address string) {
	journal := must(os.Create(folder + "/receiver.log"))
	log.Fatal(http.ListenAndServeTLS(address, folder+"/certificate.pem", folder+"/key.pem",
		http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			must(journal.Write(must(io.ReadAll(r.Body))))
			must(0, journal.Sync())
			time.Sleep(must(time.ParseDuration(r.URL.Path[1:] + "ms")))
		})))
}

func request(address, way, path, client string, number int, body []byte) *http.Request {
	if way == "inbox" {
		url := fmt.Sprintf("https://%s/v1/vms/bench/inbox/%s/%d?path=%s", address, client, number, path)
		return must(http.NewRequest("PUT", url, bytes.NewReader(body)))
	}
	r := must(http.NewRequest("POST", "https://"+address+path, bytes.NewReader(body)))
	r.Host = "bench.example"
	if way == "keyed" {
		r.Header.Set("Idempotency-Key", fmt.Sprintf("%s-%d", client, number))
	}
	return r
}

func load(folder, address, way, path string, size, clients int, length time.Duration) {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(must(os.ReadFile(folder + "/ca.pem")))
	own := must(tls.LoadX509KeyPair(folder+"/certificate.pem", folder+"/key.pem"))
	c := http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: clients,
		TLSClientConfig: &tls.Config{RootCAs: roots, Certificates: []tls.Certificate{own}}}}
	end := time.Now().Add(length)
	lines := make([]bytes.Buffer, clients)
	var running sync.WaitGroup
	running.Add(clients)
	for i := range lines {
		go func(out io.Writer, client string) {
			defer running.Done()
			for number := 1; time.Now().Before(end); number++ {
				body := make([]byte, size)
				must(rand.Read(body))
				began := time.Now()
				if !bytes.HasSuffix(bodyOf(must(c.Do(request(address, way, path, client, number, body)))), body) {
					log.Fatal("a response is not its request's")
				}
				fmt.Fprintln(out, time.Since(began).Nanoseconds())
			}
		}(&lines[i], fmt.Sprintf("c%dx%d", end.UnixNano(), i))
	}
	running.Wait()
	for i := range lines {
		lines[i].WriteTo(os.Stdout)
	}
}

func main() {
	switch a := os.Args; a[1] {
	case "service":
		service()
	case "receiver":
		receiver(a[2], a[3])
	default:
		load(a[2], a[3], a[4], a[5], must(strconv.Atoi(a[6])), must(strconv.Atoi(a[7])),
			must(time.ParseDuration(a[8]+"s")))
	}
}
