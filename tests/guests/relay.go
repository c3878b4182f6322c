// Makes the call to an HTTP outlet that each request describes, and replies with what came of it.
package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"runtime"
	"time"
)

type order struct {
	Method, Path, Body string
	Headers            map[string]string
	Repeat             int  // How many times the body is there.
	Chunked            bool // The body has no length.
	Raw                bool // The body is the whole request, whose response it never reads.
	Keep               bool // Nor does it close that connection.
	Reads              int  // Except for so many bytes.
	Follows            bool // Its client follows redirects.
	Retries            bool // At once, after a 429.
	Exit               int
	Computes           bool // From now on, in the background.
}

var kept []net.Conn

var client = http.Client{
	Transport:     &http.Transport{MaxIdleConnsPerHost: 256},
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func relay(w http.ResponseWriter, r *http.Request) {
	o := order{Repeat: 1}
	must(0, json.NewDecoder(r.Body).Decode(&o))
	outlet := os.Getenv("KEEL_OUTLET_URL")
	if o.Exit != 0 {
		time.AfterFunc(time.Millisecond, func() { os.Exit(o.Exit) })
		return
	}
	if o.Computes {
		go func() {
			for sum := sha256.Sum256(nil); ; sum = sha256.Sum256(sum[:]) {
				runtime.Gosched()
			}
		}()
	}
	if o.Raw {
		connection := must(net.Dial("tcp", must(url.Parse(outlet)).Host))
		must(io.WriteString(connection, o.Body))
		must(io.ReadFull(connection, make([]byte, o.Reads)))
		if kept = append(kept, connection); !o.Keep {
			connection.Close()
		}
		fmt.Fprint(w, "{}")
		return
	}
	var body io.Reader = bytes.NewReader(bytes.Repeat([]byte(o.Body), o.Repeat))
	if o.Chunked {
		body = io.MultiReader(body)
	}
	request := must(http.NewRequest(o.Method, outlet+o.Path, body))
	for name, value := range o.Headers {
		request.Header.Set(name, value)
	}
	sender := client
	if o.Follows {
		sender.CheckRedirect = nil
	}
	response := must(sender.Do(request))
	for o.Retries && response.StatusCode == http.StatusTooManyRequests {
		response.Body.Close()
		request.Body = must(request.GetBody())
		response = must(sender.Do(request))
	}
	defer response.Body.Close()
	text := must(io.ReadAll(response.Body))
	json.NewEncoder(w).Encode(map[string]any{"status": response.StatusCode, "headers": response.Header,
		"body": fmt.Sprintf("%.2000s", text), "sha256": fmt.Sprintf("%x", sha256.Sum256(text))})
}

func main() {
	panic(http.ListenAndServe(":8080", http.HandlerFunc(relay)))
}
