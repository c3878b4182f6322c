// Takes "COUNT PATH", makes that many calls side by side, and replies with how many were paid. It streams
// each response, and keeps none.
package main

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
)

func pay(path string, invoice int) bool {
	body := strings.NewReader(fmt.Sprint("invoice ", invoice))
	response, err := http.Post(os.Getenv("KEEL_OUTLET_URL")+path, "text/plain", body)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return err == nil && response.StatusCode == http.StatusCreated
}

func batch(w http.ResponseWriter, r *http.Request) {
	var count, paid int
	var path string
	fmt.Fscan(r.Body, &count, &path)
	outcomes := make(chan bool)
	for invoice := 0; invoice < count; invoice++ {
		go func(invoice int) { outcomes <- pay(path, invoice) }(invoice)
	}
	for ; count > 0; count-- {
		if <-outcomes {
			paid++
		}
	}
	fmt.Fprint(w, paid, " paid")
}

func main() {
	panic(http.ListenAndServe(":8080", http.HandlerFunc(batch)))
}
