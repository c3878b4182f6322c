// A settlement service with no Keel library. ../README.md describes it.
package main

import (
	"bufio"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

type account struct {
	sync.Mutex
	balance int64 // 0 until the bank has the account.
}

var (
	accounts    sync.Map
	lastSwap    atomic.Int64
	instruction = regexp.MustCompile(`^([a-zA-Z0-9]{1,64}) ([1-9][0-9]{0,8})$`)
	journal     *os.File
	intents     *os.File // Has each balance before the bank is asked for it.
	outlet      = http.Client{Timeout: time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 64}}
)

// Asks the bank to change a balance. If the bank refuses, `held` is the balance that it has.
func swap(name string, from, to int64) (made bool, held int64, err error) {
	form := url.Values{"number": {fmt.Sprint(lastSwap.Add(1))}, "key": {name}, "value": {fmt.Sprint(to)}}
	if from != 0 {
		form.Set("expected", fmt.Sprint(from))
	}
	for ; ; time.Sleep(10 * time.Millisecond) { // The number makes it safe to try again.
		response, err := outlet.PostForm(os.Getenv("KEEL_OUTLET_URL"), form)
		if err != nil {
			continue
		}
		body, err := io.ReadAll(response.Body)
		response.Body.Close()
		if err != nil {
			continue
		}
		if response.StatusCode == http.StatusOK {
			return true, to, nil
		}
		held, err = strconv.ParseInt(string(body), 10, 64)
		return false, held, err
	}
}

func record(book *os.File, name string, balance int64) {
	if book == nil {
		return
	}
	if _, err := fmt.Fprintln(book, name, balance); err != nil {
		log.Fatal(err)
	}
	if err := book.Sync(); err != nil {
		log.Fatal(err)
	}
}

// Opens a file of balances, and gives each account's last.
func openBook(path string) (*os.File, map[string]int64) {
	book, err := os.OpenFile(path, os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		log.Fatal(err)
	}
	last := map[string]int64{}
	for lines := bufio.NewScanner(book); lines.Scan(); {
		name, balance, _ := strings.Cut(lines.Text(), " ")
		last[name], _ = strconv.ParseInt(balance, 10, 64)
	}
	return book, last
}

// A swap outlives the program that made it, so the bank may have credits that the journal lacks.
func openBooks(path string) {
	var recorded, intended map[string]int64
	journal, recorded = openBook(path)
	intents, intended = openBook(path + ".intents")
	for name, balance := range intended {
		if balance == recorded[name] {
			continue
		}
		// No balance is negative, so the bank refuses this, and says what it holds.
		if _, held, _ := swap(name, -1, -1); held == balance {
			record(journal, name, balance)
		}
	}
}

func credit(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	words := instruction.FindStringSubmatch(string(body))
	if words == nil {
		http.Error(w, "send ACCOUNT AMOUNT", http.StatusBadRequest)
		return
	}
	amount, _ := strconv.ParseInt(words[2], 10, 64)
	entry, _ := accounts.LoadOrStore(words[1], &account{})
	a := entry.(*account)
	a.Lock()
	defer a.Unlock()
	for {
		record(intents, words[1], a.balance+amount)
		made, held, err := swap(words[1], a.balance, a.balance+amount)
		if err != nil {
			http.Error(w, "the bank holds no balance for this account", http.StatusConflict)
			return
		}
		if a.balance = held; made {
			record(journal, words[1], a.balance)
			fmt.Fprintln(w, a.balance)
			return
		}
	}
}

func balances(w http.ResponseWriter, _ *http.Request) {
	accounts.Range(func(name, entry any) bool {
		a := entry.(*account)
		a.Lock()
		defer a.Unlock()
		fmt.Fprintln(w, name, a.balance)
		return true
	})
}

func main() {
	listener, err := net.Listen("tcp", ":8080")
	if err != nil {
		log.Fatal(err)
	}
	if path, given := os.LookupEnv("JOURNAL"); given {
		openBooks(path)
	}
	http.HandleFunc("/", credit)
	http.HandleFunc("/balances", balances)
	log.Fatal(http.Serve(listener, nil))
}
