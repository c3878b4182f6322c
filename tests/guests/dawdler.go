// A service that answers 202 at once, and reads the body only after the time in the query. It keeps none.
package main

import (
	"fmt"
	"io"
	"log"
	"net/http"
	"time"
)

func serve(w http.ResponseWriter, r *http.Request) {
	delay, _ := time.ParseDuration(r.URL.RawQuery)
	link, body, _ := w.(http.Hijacker).Hijack()
	defer link.Close()
	fmt.Fprint(link, "HTTP/1.1 202 Accepted\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
	time.Sleep(delay)
	size, _ := io.CopyN(io.Discard, body, r.ContentLength)
	fmt.Println("read", size)
}

func main() {
	log.Fatal(http.ListenAndServe(":8080", http.HandlerFunc(serve)))
}
