// A plain payment service. It pays by a swap, or by a call if $OUTLET names an outlet, with a key if $KEYED is set.
// Each payment's name is the request's query, and is booked on the console and in /ledger.
//
//	/pay       pays, and then answers
//	/queue     notes it in /queue, answers, and pays in the background. At its start it pays what /ledger lacks of those
//	/note      only notes it there
//	/keep      answers, and pays at SIGTERM
//	/check     answers, sends its outlet a GET, and then pays
//	/ponder    answers, pays, and books only an hour later
//	/dawdle    pays, and pays again and answers an hour later
//	/log       logs it in /log, answers, pays, and books it only on the console
//	/trail     as /watch, but it logs the debit
//	/linger    makes so many debits, and an hour later a credit, books both and answers
//	/watch     answers, makes a debit, keeps sending its outlet a GET until that gives 200, makes a credit and books both
//	/follow    answers, pays, and keeps sending its outlet a GET, as if for more work
//	/convert   answers, and makes a debit, sends its outlet a GET, makes a credit and books both
//	/transfer  answers, and makes transfers of two payments each, until it ends
//	/credit    takes another cashier's payment, and first pays if $CALLS_BACK is set. It takes $CREDIT_MS
//	/health    pays first, if $HEALTH_PAYS is set
//	/crash     exits with 1
//
// At SIGTERM it finishes /queue, /keep and /check, and exits with 0. With $FINISHES it finishes every transfer first.
// With $QUEUE_FIRST it listens only once its queue is paid. With $CLOSE_MS it gives up so long after SIGTERM.
// With $POLL_MS it keeps sending its outlet a GET with that timeout. With $STUBBORN it ignores SIGTERM,
// and with $IMPATIENT it exits with 1 there.
// With $CHECKED_MS, /check pauses so long between its GET and its payment.
// With $SAVES_ONLY it leaves what it has kept in /queue, unpaid. With $START_MS it takes so long to start.
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

var numbers atomic.Int64
var queued, transfers sync.WaitGroup
var finishing atomic.Bool

func send(name string) {
	address := os.Getenv("KEEL_OUTLET_URL")
	body := fmt.Sprintf("number=%d&key=%s@%d&value=%s", numbers.Add(1), name, time.Now().UnixNano(), name)
	if outlet := os.Getenv("OUTLET"); outlet != "" {
		address, body = address+"/"+outlet+"/credit", name
	}
	request, _ := http.NewRequest("POST", address, strings.NewReader(body))
	if os.Getenv("KEYED") != "" {
		request.Header.Set("Idempotency-Key", name)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil || response.StatusCode/100 != 2 {
		log.Fatal(name, response, err)
	}
	io.Copy(io.Discard, response.Body)
	response.Body.Close()
}

func add(path, name string) {
	if file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600); err == nil {
		fmt.Fprintln(file, name)
		file.Close()
	}
}

func book(name string) {
	add("/ledger", name)
	fmt.Println("booked", name)
}

func pay(name string) {
	send(name)
	book(name)
}

func payLater(name string) {
	queued.Add(1)
	go func() {
		pay(name)
		queued.Done()
	}()
}

func inBackground(transfer func()) {
	transfers.Add(1)
	go func() {
		transfer()
		transfers.Done()
	}()
}

// Gives the status, or 0.
func look(client http.Client) int {
	response, err := client.Get(os.Getenv("KEEL_OUTLET_URL") + "/" + os.Getenv("OUTLET") + "/credit")
	if err != nil {
		return 0
	}
	io.Copy(io.Discard, response.Body)
	response.Body.Close()
	return response.StatusCode
}

func poll(client http.Client) {
	for ; ; time.Sleep(10 * time.Millisecond) {
		look(client)
	}
}

func watch() {
	for {
		look(http.Client{})
	}
}

func creditWhenTold() {
	for look(http.Client{}) != http.StatusOK {
	}
	send("credit")
	book("debit credit")
}

func sleepFor(variable string) {
	wait, _ := time.ParseDuration(os.Getenv(variable) + "ms")
	time.Sleep(wait)
}

func main() {
	fmt.Println("began")
	kept := make(chan string, 100)
	for path, action := range map[string]func(string){
		"/pay":   pay,
		"/note":  func(name string) { add("/queue", name) },
		"/queue": func(name string) { add("/queue", name); payLater(name) },
		"/keep":  func(name string) { kept <- name },
		"/crash": func(string) { os.Exit(1) },
		"/check": func(name string) {
			queued.Add(1)
			go func() { look(http.Client{}); sleepFor("CHECKED_MS"); pay(name); queued.Done() }()
		},
		"/ponder": func(name string) {
			inBackground(func() { send(name); fmt.Println("pondering"); time.Sleep(time.Hour); book(name) })
		},
		"/dawdle": func(name string) { pay(name); time.Sleep(time.Hour); pay(name) },
		"/log": func(name string) {
			add("/log", name)
			inBackground(func() { send(name); fmt.Println("booked", name) })
		},
		"/trail": func(string) { inBackground(func() { send("debit"); add("/log", "debit"); creditWhenTold() }) },
		"/linger": func(debits string) {
			for left, _ := strconv.Atoi(debits); left > 0; left-- {
				send("debit")
			}
			fmt.Println("pondering")
			time.Sleep(time.Hour)
			send("credit")
			book("debit credit")
		},
		"/watch":  func(string) { inBackground(func() { send("debit"); creditWhenTold() }) },
		"/follow": func(name string) { inBackground(func() { pay(name); go watch() }) },
		"/convert": func(string) {
			inBackground(func() { send("debit"); look(http.Client{}); send("credit"); book("debit credit") })
		},
		"/transfer": func(string) {
			inBackground(func() {
				for n := 0; !finishing.Load(); n++ {
					send(fmt.Sprint("debit-", n))
					send(fmt.Sprint("credit-", n))
					book(fmt.Sprint("debit-", n, " credit-", n))
				}
			})
		},
		"/credit": func(string) {
			sleepFor("CREDIT_MS")
			if os.Getenv("CALLS_BACK") != "" {
				pay("call-back")
			}
		},
		"/health": func(string) {
			if os.Getenv("HEALTH_PAYS") != "" {
				pay(fmt.Sprint("health-", time.Now().UnixNano()))
			}
		},
	} {
		action := action
		http.HandleFunc(path, func(_ http.ResponseWriter, r *http.Request) { action(r.URL.RawQuery) })
	}
	terms := make(chan os.Signal, 1)
	signal.Notify(terms, syscall.SIGTERM)
	if limit, err := time.ParseDuration(os.Getenv("POLL_MS") + "ms"); err == nil {
		go poll(http.Client{Timeout: limit})
	}
	queue, _ := os.ReadFile("/queue")
	ledger, _ := os.ReadFile("/ledger")
	for _, name := range strings.Fields(string(queue)) {
		if !strings.Contains(string(ledger), name+"\n") {
			payLater(name)
		}
	}
	if os.Getenv("IMPATIENT") != "" {
		go func() { <-terms; os.Exit(1) }()
	}
	if os.Getenv("QUEUE_FIRST") != "" {
		queued.Wait()
	}
	sleepFor("START_MS")
	server := &http.Server{Addr: ":8080"}
	go server.ListenAndServe()

	for <-terms; os.Getenv("STUBBORN") != ""; {
		<-terms
	}
	fmt.Println("closing")
	if limit, err := time.ParseDuration(os.Getenv("CLOSE_MS") + "ms"); err == nil {
		time.AfterFunc(limit, func() { os.Exit(1) })
	}
	if os.Getenv("FINISHES") != "" {
		finishing.Store(true)
		server.Shutdown(context.Background())
		transfers.Wait()
	}
	server.Close()
	for len(kept) > 0 {
		name := <-kept
		add("/queue", name)
		if os.Getenv("SAVES_ONLY") == "" {
			pay(name)
		}
	}
	queued.Wait()
}
