// A service that books each request, and passes it to the next VM of its route. It sends no key, never retries,
// and recognises no repeat. The response names each run on the way, and has a load that the last one made.
package main

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"
)

type Parcel struct {
	Reference string   `json:"reference"`
	Route     []string `json:"route"`
	Size      int      `json:"size"`
	WorkMs    int      `json:"work_ms"`
	Hop       int      `json:"hop"`
}

const piece = 1000

var file = must(os.OpenFile("/book", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644))

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func load(run string, size int) []byte {
	text := append(make([]byte, 0, size+1), '\n')
	for at := 0; at < size; at += piece {
		text = fmt.Appendf(text, "%s%*d", run, piece-len(run), at)
	}
	return text
}

func pass(parcel Parcel) (int, []byte) {
	parcel.Hop++
	next := os.Getenv("KEEL_OUTLET_URL") + "/" + parcel.Route[parcel.Hop] + "/"
	response := must(http.Post(next, "application/json", bytes.NewReader(must(json.Marshal(parcel)))))
	defer response.Body.Close()
	rest := make([]byte, response.ContentLength)
	must(io.ReadFull(response.Body, rest))
	return response.StatusCode, rest
}

func serve(reply http.ResponseWriter, request *http.Request) {
	var parcel Parcel
	must(0, json.NewDecoder(request.Body).Decode(&parcel))
	random := make([]byte, 8)
	must(rand.Read(random))
	run := fmt.Sprintf("%x", random)
	must(0, json.NewEncoder(file).Encode(map[string]any{
		"name": run, "reference": parcel.Reference, "hop": parcel.Hop, "caller": request.Header.Get("Keel-Caller")}))
	if parcel.Hop == 0 {
		time.Sleep(time.Duration(parcel.WorkMs) * time.Millisecond)
	}
	status, rest := http.StatusOK, []byte(nil)
	if parcel.Hop+1 < len(parcel.Route) {
		status, rest = pass(parcel)
	} else {
		rest = load(run, parcel.Size)
	}
	reply.Header().Set("Content-Length", fmt.Sprint(len(run)+1+len(rest)))
	reply.WriteHeader(status)
	io.WriteString(reply, run+" ")
	reply.Write(rest)
}

func main() { panic(http.ListenAndServe(":8080", http.HandlerFunc(serve))) }
