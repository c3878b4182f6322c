// A service that never reads its outcomes.
// /post?N has it post N more swaps, and answer how many it has posted in all. Each key begins with $PREFIX.
// /outlet?QUERY has it pass the query on to its outlet's URL, and answer with the response's body.
// /crash and /exit end it.
package main

import (
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"time"
)

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	outlet, _ := url.Parse(os.Getenv("KEEL_OUTLET_URL"))
	life, posted := time.Now().UnixNano(), 0
	http.HandleFunc("/post", func(w http.ResponseWriter, r *http.Request) {
		count, _ := strconv.Atoi(r.URL.RawQuery)
		for ; count > 0; count-- {
			posted++
			key := fmt.Sprintf("%s%d/%d", os.Getenv("PREFIX"), life, posted)
			form := url.Values{"number": {fmt.Sprint(posted)}, "key": {key}, "value": {fmt.Sprint("v", posted)}}.Encode()
			link, err := net.Dial("tcp", outlet.Host)
			check(err)
			_, err = fmt.Fprintf(link, "POST %s HTTP/1.1\r\nHost: outlet\r\nContent-Length: %d\r\n\r\n%s", outlet.Path, len(form), form)
			check(err)
			link.Close()
		}
		fmt.Fprint(w, posted)
	})
	http.HandleFunc("/outlet", func(w http.ResponseWriter, r *http.Request) {
		method := "POST"
		if r.URL.RawQuery == "owed" {
			method = "GET"
		}
		request, _ := http.NewRequest(method, outlet.String()+"?"+r.URL.RawQuery, nil)
		response, err := http.DefaultClient.Do(request)
		check(err)
		io.Copy(w, response.Body)
	})
	http.HandleFunc("/crash", func(http.ResponseWriter, *http.Request) { os.Exit(1) })
	http.HandleFunc("/exit", func(http.ResponseWriter, *http.Request) { os.Exit(0) })
	fmt.Println("listening")
	log.Fatal(http.ListenAndServe(":8080", nil))
}
