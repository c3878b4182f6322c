// A service that shows each request as it read it, and counts how often each tag has run.
//
//	/runs          the counts
//	/total         their sum
//	/release?tag=  lets the requests of that tag go on
//	any other      takes tag, and hold, exit, status, size or raw (a whole response, in hexadecimal)
package main

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strconv"
	"sync"
)

var (
	changed  = sync.NewCond(&sync.Mutex{})
	runs     = map[string]int{}
	released = map[string]bool{}
)

func answer(request *http.Request, head, body []byte) any {
	query := request.URL.Query()
	tag := query.Get("tag")
	changed.L.Lock()
	defer changed.L.Unlock()
	if request.URL.Path == "/release" {
		released[tag] = true
		changed.Broadcast()
		return nil
	}
	if request.URL.Path == "/runs" {
		counts, _ := json.Marshal(runs)
		return json.RawMessage(counts)
	}
	if request.URL.Path == "/total" {
		total := 0
		for _, count := range runs {
			total += count
		}
		return total
	}
	runs[tag]++
	run := runs[tag]
	for query.Has("hold") && !released[tag] {
		changed.Wait()
	}
	if query.Has("exit") {
		os.Exit(3)
	}
	return map[string]any{"tag": tag, "run": run, "head": string(head),
		"sha256": fmt.Sprintf("%x", sha256.Sum256(body))}
}

func serve(connection net.Conn) {
	defer connection.Close()
	var read bytes.Buffer
	request, err := http.ReadRequest(bufio.NewReader(io.TeeReader(connection, &read)))
	if err != nil {
		return
	}
	body, _ := io.ReadAll(request.Body)
	head, _, _ := bytes.Cut(read.Bytes(), []byte("\r\n\r\n"))
	text, _ := json.Marshal(answer(request, head, body))
	query := request.URL.Query()
	if size, err := strconv.Atoi(query.Get("size")); err == nil {
		text = bytes.Repeat([]byte("x"), size)
	}
	status := "200"
	if query.Has("status") {
		status = query.Get("status")
	}
	if query.Has("raw") {
		text, _ = hex.DecodeString(query.Get("raw"))
	} else {
		fmt.Fprintf(connection, "HTTP/1.1 %s Own\r\nContent-Length: %d\r\n\r\n", status, len(text))
	}
	connection.Write(text)
}

func main() {
	listener, err := net.Listen("tcp", ":8080")
	if err != nil {
		panic(err)
	}
	for {
		if connection, err := listener.Accept(); err == nil {
			go serve(connection)
		}
	}
}
