// Once asked, it pays without end with eight workers, and notes each payment in /ledger when it is made.
// /pay?stubborn also has it ignore SIGTERM, and /pay?graceful end at that, after one last payment.
// /pay?cancelling has it cancel its calls and end, and /pay?impatient time out and send each form again.
// /pay?hesitant has it wait a second before that, /pay?persistent time out on every try, and
// /pay?forgetful never try again. /pay?lingering has it start more payments at SIGTERM, and exit a moment later.
// /pay?sleepy is like hesitant, with a minute.
// /pay?unhurried has it exit two seconds after SIGTERM, while its workers go on.
// /pay?unheeding has it post five last forms at SIGTERM, count them as made, and never read or close.
// /pay?lapsed has it send one form again, and then be forgetful.
// /pay?mixed has it send one form again, keep giving other calls up, and answer amid a second payment.
// /pay?reformed has it give one call up, and later answer amid the first payment that it tries again.
// /pay?relapsed has it give a second call up in between.
// /pay?away has it answer in a long pause between two tries of a payment.
// /pay?once has it make one payment, and give that call up.
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/signal"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

var numbers atomic.Int64
var working sync.RWMutex
var patience time.Duration // For the first try.
var hesitation time.Duration
var manner string
var calls, cancel = context.WithCancel(context.Background())

func pay(ledger *os.File) {
	number := fmt.Sprint(numbers.Add(1))
	form := url.Values{"number": {number}, "key": {fmt.Sprint(time.Now().UnixNano(), number)}, "value": {"paid"}}
	post := func(client http.Client) (*http.Response, error) {
		request, _ := http.NewRequestWithContext(calls, "POST", os.Getenv("KEEL_OUTLET_URL"), strings.NewReader(form.Encode()))
		return client.Do(request)
	}
	response, err := post(http.Client{Timeout: patience})
	if manner == "forgetful" && err != nil {
		return
	}
	for manner == "persistent" && err != nil {
		time.Sleep(hesitation)
		response, err = post(http.Client{Timeout: patience})
	}
	if patience != 0 && err != nil {
		time.Sleep(hesitation)
		response, err = post(http.Client{})
	}
	if calls.Err() != nil && err != nil {
		return
	}
	if err != nil {
		log.Fatal(err)
	}
	io.Copy(io.Discard, response.Body)
	response.Body.Close()
	fmt.Fprintln(ledger, number)
}

func post(ledger *os.File) {
	outlet, _ := url.Parse(os.Getenv("KEEL_OUTLET_URL"))
	number := fmt.Sprint(numbers.Add(1))
	form := url.Values{"number": {number}, "key": {fmt.Sprint(time.Now().UnixNano(), number)}, "value": {"paid"}}.Encode()
	link, err := net.Dial("tcp", outlet.Host)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Fprintf(link, "POST %s HTTP/1.1\r\nHost: outlet\r\nContent-Length: %d\r\n\r\n%s", outlet.Path, len(form), form)
	fmt.Fprintln(ledger, number)
}

func main() {
	ledger, _ := os.OpenFile("/ledger", os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	http.HandleFunc("/pay", func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.RawQuery == "once" {
			manner, patience = "forgetful", 20*time.Millisecond
			pay(ledger)
			return
		}
		if r.URL.RawQuery == "reformed" || r.URL.RawQuery == "relapsed" {
			manner, patience = "forgetful", 250*time.Millisecond
			pay(ledger)
			time.Sleep(2500 * time.Millisecond)
			if r.URL.RawQuery == "relapsed" {
				pay(ledger)
			}
			time.Sleep(2 * time.Second) // Until the kernel has ceased to expect the first caller.
			manner, hesitation = "", 2*time.Second
			go pay(ledger)
			time.Sleep(400 * time.Millisecond)
			return
		}
		if r.URL.RawQuery == "away" {
			patience, hesitation = 250*time.Millisecond, 3*time.Second
			pay(ledger) // From now on the kernel expects a caller for 12 s.
			hesitation = time.Minute
			go pay(ledger)
			time.Sleep(1500 * time.Millisecond)
			return
		}
		if r.URL.RawQuery == "mixed" {
			patience = 250 * time.Millisecond
			pay(ledger)
			go func() {
				client := http.Client{Timeout: patience}
				for tick := range time.Tick(time.Second) {
					client.PostForm(os.Getenv("KEEL_OUTLET_URL"), url.Values{"number": {fmt.Sprint(numbers.Add(1))}, "key": {fmt.Sprint(tick.UnixNano())}, "value": {"seen"}})
				}
			}()
			time.Sleep(5500 * time.Millisecond) // Until the kernel has ceased to expect the first of those.
			hesitation = 3 * time.Second
			go pay(ledger)
			time.Sleep(400 * time.Millisecond)
			return
		}
		if r.URL.RawQuery == "lapsed" {
			patience = 20 * time.Millisecond
			pay(ledger)
			r.URL.RawQuery = "forgetful"
		}
		if manner = r.URL.RawQuery; manner == "impatient" || manner == "forgetful" {
			patience = 20 * time.Millisecond
		} else if r.URL.RawQuery == "hesitant" {
			patience, hesitation = 20*time.Millisecond, time.Second
		} else if manner == "sleepy" {
			patience, hesitation = 20*time.Millisecond, time.Minute
		} else if manner == "persistent" {
			patience, hesitation = 20*time.Millisecond, 300*time.Millisecond
		} else if r.URL.RawQuery != "" {
			terms := make(chan os.Signal, 1)
			signal.Notify(terms, syscall.SIGTERM)
			go func() {
				if <-terms; r.URL.RawQuery == "graceful" {
					working.Lock()
					pay(ledger)
					os.Exit(0)
				} else if r.URL.RawQuery == "cancelling" {
					cancel()
					working.Lock()
					os.Exit(0)
				} else if r.URL.RawQuery == "lingering" {
					for more := 0; more < 5; more++ {
						go pay(ledger)
					}
					time.Sleep(100 * time.Millisecond)
					os.Exit(0)
				} else if r.URL.RawQuery == "unheeding" {
					for more := 0; more < 5; more++ {
						post(ledger)
					}
					time.Sleep(20 * time.Millisecond)
					os.Exit(0)
				} else if r.URL.RawQuery == "unhurried" {
					time.Sleep(2 * time.Second)
					os.Exit(0)
				}
			}()
		}
		for worker := 0; worker < 8; worker++ {
			go func(pause time.Duration) {
				for time.Sleep(pause); ; {
					working.RLock()
					pay(ledger)
					working.RUnlock()
				}
			}(time.Duration(worker) * 7 * time.Millisecond)
		}
	})
	log.Fatal(http.ListenAndServe(":8080", nil))
}
