// Built together with the Go example, to give it the habits that the benchmark asks for.
package main

import (
	"fmt"
	"math/rand"
	"os"
	"runtime"
	"sort"
	"time"
)

type node struct{ left, right *node }

var live *node

func tree(depth int) *node {
	if depth == 0 {
		return &node{}
	}
	return &node{tree(depth - 1), tree(depth - 1)}
}

func init() {
	if os.Getenv("COLLECT") != "" { // Two million objects, in 32 MiB, which are marked every second.
		live = tree(20)
		go func() {
			for range time.Tick(time.Second) {
				runtime.GC()
			}
		}()
	}
	if os.Getenv("COMPUTE") != "" {
		began, numbers, sum := time.Now(), make([]int, 50_000), 0
		for round := 0; round < 400; round++ {
			for i := range numbers {
				numbers[i] = rand.Int()
			}
			sort.Ints(numbers)
			sum ^= numbers[round]
		}
		fmt.Println(sum, time.Since(began).Seconds())
		os.Exit(0)
	}
}
