// Fills its kernel's heap with unread bytes in pipes, and then needs what Go's runtime cannot do without.
package main

import (
	"fmt"
	"runtime"
	"sync"
	"syscall"
	"time"
)

// Each size of buffer is asked for until it is refused, so no free piece of the heap is left.
func fillHeap() {
	ends, bytes := make([][2]int, 1500), make([]byte, 60000)
	for i := range ends {
		if err := syscall.Pipe(ends[i][:]); err != nil {
			panic(err)
		}
	}
	for size := len(bytes); size >= 16; {
		if _, err := syscall.Write(ends[0][1], bytes[:size]); err == nil {
			ends = ends[1:]
		} else if err != syscall.ENOMEM {
			panic(err)
		} else if size > 2400 {
			size /= 2
		} else {
			size -= 8
		}
	}
}

func sleepInThreads(count int) {
	var sleepers sync.WaitGroup
	sleepers.Add(count)
	for i := 0; i < count; i++ {
		go func() {
			runtime.LockOSThread()
			time.Sleep(100 * time.Millisecond)
			runtime.UnlockOSThread()
			sleepers.Done()
		}()
	}
	sleepers.Wait()
}

func main() {
	sleepInThreads(12)
	fillHeap()
	sleepInThreads(4)
	fmt.Println("went on")
}
