// Takes "COUNT PATH", and makes that many calls side by side. Once it has all their heads, it says so and
// waits for a request to /read. Then it reads the bodies, the last first, and replies with the hash of each.
// With "COUNT PATH drop" it closes each body unread. With "COUNT PATH upload" each call has 1 MB more.
package main

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
)

var mayRead = make(chan bool, 1)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func collect(w http.ResponseWriter, r *http.Request) {
	var count int
	var path, how string
	fmt.Fscan(r.Body, &count, &path, &how)
	heads := make(chan *http.Response)
	var attachment []byte
	if how == "upload" {
		attachment = bytes.Repeat([]byte("x"), 1000000)
	}
	for invoice := 0; invoice < count; invoice++ {
		go func(name io.Reader) {
			body := io.MultiReader(name, bytes.NewReader(attachment))
			heads <- must(http.Post(os.Getenv("KEEL_OUTLET_URL")+path, "text/plain", body))
		}(strings.NewReader(fmt.Sprint(r.Header.Get("Keel-Number"), "/", invoice)))
	}
	responses := make([]*http.Response, count)
	for ; count > 0; count-- {
		responses[count-1] = <-heads
	}
	fmt.Println("has all heads")
	if how != "drop" {
		<-mayRead
	}
	for _, response := range responses {
		if sum := sha256.New(); how != "drop" {
			must(io.Copy(sum, response.Body))
			fmt.Fprintf(w, "%x\n", sum.Sum(nil))
		}
		response.Body.Close()
	}
}

func main() {
	http.HandleFunc("/", collect)
	http.HandleFunc("/read", func(http.ResponseWriter, *http.Request) { mayRead <- true })
	panic(http.ListenAndServe(":8080", nil))
}
