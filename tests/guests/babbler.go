// Cannot use its key, $TOKEN. It logs that a line at a time, and exits before it listens.
package main

import (
	"fmt"
	"os"
	"strings"
	"time"
)

func main() {
	for _, line := range strings.Split("cannot use the key "+os.Getenv("TOKEN"), "\n") {
		fmt.Println(line)
		time.Sleep(5 * time.Millisecond)
	}
	os.Exit(1)
}
