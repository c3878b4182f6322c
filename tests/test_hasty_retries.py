"""The host hears that a caller has left before it hears of the program's next request."""

import re

import test_http_outlets as outlets
from harness import wait_for
from test_files import console
from test_languages import GO, output
from test_restart import keel

c, receiver = outlets.c, outlets.receiver
PAYMENTS = 100

# Its timers fall due faster than they can be served, so the kernel makes them rest.
RETRIER = r"""
package main

import ("fmt"; "net"; "net/url"; "os"; "strconv"; "syscall"; "unsafe")

func send(number int) net.Conn {
    outlet, _ := url.Parse(os.Getenv("KEEL_OUTLET_URL"))
    link, err := net.Dial("tcp", outlet.Host)
    if err != nil { panic(err) }
    fmt.Fprintf(link, "POST %s/plain/pay HTTP/1.1\r\nContent-Length: 3\r\n\r\n%03d", outlet.Path, number)
    return link
}

func main() {
    listener, _ := net.Listen("tcp", ":8080")
    every := [4]int64{0, 1000, 0, 1000}
    for count := 0; count < 200; count++ {
        timer, _, _ := syscall.Syscall(syscall.SYS_TIMERFD_CREATE, 1, 0, 0)
        syscall.Syscall6(syscall.SYS_TIMERFD_SETTIME, timer, 0, uintptr(unsafe.Pointer(&every)), 0, 0, 0)
    }
    payments, _ := strconv.Atoi(os.Args[1])
    statuses := map[string]int{}
    for number := 0; number < payments; number++ {
        send(number).Close()
        retry, head := send(number), make([]byte, 999)
        retry.Read(head)
        statuses[string(head[9:12])]++
        retry.Close()
    }
    fmt.Println("got", statuses)
    listener.Accept()
}
"""


def test_a_retry_without_a_key_does_not_overtake_its_close(c, receiver, tmp_path):
    (tmp_path / "retrier.go").write_text(RETRIER)
    output(GO, "build", "-o", tmp_path / "retrier", tmp_path / "retrier.go")
    c.keel("vm", "create", "hasty", "--program", tmp_path / "retrier", "--memory", 128, "--http", 8080,
           "--outlet", "plain", "--", PAYMENTS)
    try:
        said = wait_for(lambda: re.search("got (.*)\n", console(c, "hasty")), "the last retry", 120)
        c.wait_for_vm("hasty", lambda vm: vm["open_calls"] == 0)
        assert (said[1], len(receiver.arrivals["/v1/pay"])) == (f"map[409:{PAYMENTS}]", PAYMENTS)
    finally:
        keel(c, "vm", "delete", "hasty", "--accept-loss")
