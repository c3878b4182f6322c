// /batch?n=&path=  makes n calls of 1 MiB, 100 ms apart, and counts their statuses.
// /cache?n=        keeps n MiB for good.
// /slow?n=         answers at the Unix time n. With &dear, it then first takes 11 MiB for a second.
// /OUTLET/REST     calls /REST at that outlet, with the same query. / is answered at once.
package main

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"syscall"
	"time"
)

var zeros = make([]byte, 1<<20)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func post(path string, size int) int {
	response := must(http.Post(os.Getenv("KEEL_OUTLET_URL")+path, "text/plain", bytes.NewReader(zeros[:size])))
	defer response.Body.Close()
	must(io.Copy(io.Discard, response.Body))
	return response.StatusCode
}

func hold(mib int) []byte {
	sheet := must(syscall.Mmap(-1, 0, mib<<20, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE))
	for i := 0; i < len(sheet); i += 4096 {
		sheet[i] = 1
	}
	return sheet
}

func serve(w http.ResponseWriter, r *http.Request) {
	n, _ := strconv.Atoi(r.URL.Query().Get("n"))
	must(io.Copy(io.Discard, r.Body))
	switch r.URL.Path {
	case "/":
	case "/batch":
		done, seen := make(chan int), map[int]int{}
		for i := 0; i < n; i++ {
			go func() { done <- post(r.URL.Query().Get("path"), len(zeros)) }()
			time.Sleep(100 * time.Millisecond)
		}
		for i := 0; i < n; i++ {
			seen[<-done]++
		}
		fmt.Fprint(w, seen)
	case "/cache":
		hold(n)
	case "/slow":
		time.Sleep(time.Until(time.Unix(int64(n), 0)))
		if r.URL.Query().Has("dear") {
			defer syscall.Munmap(hold(11))
			time.Sleep(time.Second)
		}
	default:
		w.WriteHeader(post(r.URL.RequestURI(), 1))
	}
}

func main() {
	panic(http.ListenAndServe(":8080", http.HandlerFunc(serve)))
}
