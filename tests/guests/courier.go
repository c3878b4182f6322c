// A request to /OUTLET/REST becomes a call of /REST at that outlet, with the same body. One to / is answered
// at once. With ?lock, the request first takes the service's one lock. With ?pass, so does the next in the chain.
// With ?pause, each in the chain first waits for two seconds. With ?mib=N, each holds so much memory.
// With ?last, only the last takes the lock. With ?gate, none calls until a request with ?open has come.
// With ?doze=T, the last sleeps until the Unix time T, and only then takes 11 MiB, for a second.
package main

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

var books sync.Mutex
var gate = make(chan bool)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func hold(mib int) []byte {
	sheet := must(syscall.Mmap(-1, 0, mib<<20, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE))
	for i := 0; i < len(sheet); i += 4096 {
		sheet[i] = 1
	}
	return sheet
}

func carry(w http.ResponseWriter, r *http.Request) {
	body := make([]byte, r.ContentLength)
	must(io.ReadFull(r.Body, body))
	if r.URL.Query().Has("pause") {
		time.Sleep(2 * time.Second)
	}
	if r.URL.Query().Has("mib") {
		defer syscall.Munmap(hold(must(strconv.Atoi(r.URL.Query().Get("mib")))))
	}
	if r.URL.Query().Has("doze") && r.URL.Path == "/" {
		time.Sleep(time.Until(time.Unix(int64(must(strconv.Atoi(r.URL.Query().Get("doze")))), 0)))
		defer syscall.Munmap(hold(11))
		time.Sleep(time.Second)
	}
	if r.URL.Query().Has("lock") || r.URL.Query().Has("last") && r.URL.Path == "/" {
		books.Lock()
		defer books.Unlock()
	}
	if r.URL.Query().Has("open") {
		close(gate)
	}
	if r.URL.Path == "/" {
		fmt.Fprint(w, len(body), " delivered")
		return
	}
	if r.URL.Query().Has("gate") {
		<-gate
	}
	next := os.Getenv("KEEL_OUTLET_URL") + r.URL.Path
	if r.URL.Query().Has("pass") {
		next += "?lock"
	} else if rest := strings.TrimPrefix(r.URL.RawQuery, "lock"); rest != "" {
		next += "?" + rest
	}
	response := must(http.Post(next, "text/plain", bytes.NewReader(body)))
	defer response.Body.Close()
	w.WriteHeader(response.StatusCode)
	must(io.Copy(w, response.Body))
}

func main() {
	panic(http.ListenAndServe(":8080", http.HandlerFunc(carry)))
}
