// Passes each client's lines on to a bank, on one connection for that client, and books each receipt in a
// file. It never reconnects, and recognises no repeat. Each run draws a new random mark, so one that was
// repeated or undone shows at the bank.
package main

import (
	"bufio"
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"strings"
	"sync/atomic"
)

var steps atomic.Int64

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func serve(client net.Conn, book *os.File) {
	defer client.Close()
	bank := must(net.Dial("tcp", os.Args[1]))
	defer bank.Close()
	receipts := bufio.NewReader(bank)
	for orders := bufio.NewScanner(client); orders.Scan(); {
		mark := make([]byte, 8)
		must(rand.Read(mark))
		must(fmt.Fprintf(bank, "%d %x %s\n", steps.Add(1), mark, orders.Text()))
		receipt := strings.TrimSpace(must(receipts.ReadString('\n')))
		line := fmt.Sprintf("%s %x\n", receipt, mark)
		must(book.WriteString(line))
		must(client.Write([]byte(line)))
	}
}

func main() {
	book := must(os.OpenFile("/tmp/book", os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644))
	listener := must(net.Listen("tcp", ":7000"))
	fmt.Println("listening")
	for {
		go serve(must(listener.Accept()), book)
	}
}
