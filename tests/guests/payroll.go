// One request makes as many swaps as its query says.
package main

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strconv"
)

func pay(_ http.ResponseWriter, r *http.Request) {
	count, _ := strconv.Atoi(r.URL.RawQuery)
	for n := 1; n <= count; n++ {
		form := url.Values{"number": {fmt.Sprint(n)}, "key": {fmt.Sprint("wage/", n)}, "value": {"100"}}
		response, err := http.PostForm(os.Getenv("KEEL_OUTLET_URL"), form)
		if err != nil {
			panic(err)
		}
		io.Copy(io.Discard, response.Body)
		response.Body.Close()
	}
}

func main() {
	panic(http.ListenAndServe(":8080", http.HandlerFunc(pay)))
}
