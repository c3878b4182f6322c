// A client with thousands of requests open at once. Usage: crowd CERTIFICATE-FOLDER ADDRESS...
//
// Each line of its input is a target and a body in base64. For each it prints the target, the final status and
// the answer in base64. Only a refusal of the first try is final, since only that says that nothing has run.
// The line "dead ADDRESS" stands for its patience with a silent host.
package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var (
	client   http.Client
	turn     atomic.Int64
	printing sync.Mutex
	alive    = map[string]context.Context{}
	giveUp   = map[string]context.CancelFunc{}
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func try(target string, body []byte) (int, []byte) {
	hosts := os.Args[2:]
	host := hosts[int(turn.Add(1))%len(hosts)]
	if alive[host].Err() != nil {
		return try(target, body)
	}
	request := must(http.NewRequestWithContext(alive[host], "PUT", "https://"+host+target, bytes.NewReader(body)))
	response, err := client.Do(request)
	if err != nil {
		return http.StatusGatewayTimeout, nil
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err != nil {
		return http.StatusGatewayTimeout, nil
	}
	return response.StatusCode, answer
}

func settle(target string, body []byte) {
	status, answer := try(target, body)
	for refused := status == 429; !refused && (status == 429 || status == 503 || status == 504); {
		if status == 429 {
			time.Sleep(time.Second)
		}
		time.Sleep(10 * time.Millisecond)
		status, answer = try(target, body)
	}
	printing.Lock()
	defer printing.Unlock()
	fmt.Println(target, status, base64.StdEncoding.EncodeToString(answer))
}

func main() {
	folder := os.Args[1]
	settings := &tls.Config{RootCAs: x509.NewCertPool(),
		Certificates: []tls.Certificate{must(tls.LoadX509KeyPair(folder+"/certificate.pem", folder+"/key.pem"))}}
	settings.RootCAs.AppendCertsFromPEM(must(os.ReadFile(folder + "/ca.pem")))
	client.Transport = &http.Transport{TLSClientConfig: settings, MaxConnsPerHost: 1000, MaxIdleConnsPerHost: 1000}
	for _, host := range os.Args[2:] {
		alive[host], giveUp[host] = context.WithCancel(context.Background())
	}
	lines := bufio.NewScanner(os.Stdin)
	lines.Buffer(nil, 1<<20)
	for lines.Scan() {
		target, body, _ := strings.Cut(lines.Text(), " ")
		if target == "dead" {
			giveUp[body]()
		} else {
			go settle(target, must(base64.StdEncoding.DecodeString(body)))
		}
	}
}
