// /batch?n=&size=&path=  makes n calls side by side, waits for all their heads, then reads the bodies.
// /check?path=           asks another VM before (or with `first`, after) it reads its own body.
//                        With `late`, the first such request and all behind it wait for three seconds.
// /report?path=&size=    makes a call, takes `size` bytes of memory, and holds it over a second call.
// /slow                  answers after a second.
// /gate                  answers once /open has been asked.
package main

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"sync"
	"syscall"
	"time"
)

var zeros = make([]byte, 1<<20)
var delay sync.Once
var gate = make(chan bool)

func post(path string, size int, key string) *http.Response {
	request, _ := http.NewRequest("POST", os.Getenv("KEEL_OUTLET_URL")+path, bytes.NewReader(zeros[:size]))
	request.Header.Set("Idempotency-Key", key)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		panic(err)
	}
	return response
}

func finish(response *http.Response) int64 {
	defer response.Body.Close()
	size, _ := io.Copy(io.Discard, response.Body)
	if response.StatusCode/100 != 2 {
		panic(response.Status)
	}
	return size
}

func serve(w http.ResponseWriter, r *http.Request) {
	query, name := r.URL.Query(), r.Header.Get("Keel-Client")+"/"+r.Header.Get("Keel-Number")
	count, _ := strconv.Atoi(query.Get("n"))
	size, _ := strconv.Atoi(query.Get("size"))
	switch r.URL.Path {
	case "/batch":
		heads := make(chan *http.Response)
		for i := 0; i < count; i++ {
			go func(i int) { heads <- post(query.Get("path"), size, fmt.Sprint(name, "/", i)) }(i)
		}
		var all []*http.Response
		for len(all) < count {
			all = append(all, <-heads)
		}
		var total int64
		for _, response := range all {
			total += finish(response)
		}
		fmt.Fprint(w, total)
	case "/slow":
		time.Sleep(time.Second)
	case "/gate":
		<-gate
	case "/open":
		close(gate)
	case "/report":
		finish(post(query.Get("path"), 1, name))
		sheet, err := syscall.Mmap(-1, 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
		if err != nil {
			panic(err)
		}
		for i := 0; i < size; i += 4096 {
			sheet[i] = 1
		}
		finish(post(query.Get("path"), 2, name+"/2"))
		syscall.Munmap(sheet)
		fmt.Fprint(w, "y")
	case "/check":
		if query.Has("late") {
			delay.Do(func() { time.Sleep(3 * time.Second) })
		}
		if query.Has("first") {
			io.Copy(io.Discard, r.Body)
		}
		finish(post(query.Get("path"), 1, name))
		io.Copy(io.Discard, r.Body)
		fmt.Fprint(w, "y")
	}
}

func main() { panic(http.ListenAndServe(":8080", http.HandlerFunc(serve))) }
