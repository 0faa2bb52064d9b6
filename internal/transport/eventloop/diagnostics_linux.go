package eventloop

import (
	"context"
	"fmt"
	"os"
	"runtime/pprof"
	"runtime/trace"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

var tracePath = os.Getenv("EXP_TRACE")

var startDiagnostics = sync.OnceFunc(func() {
	go func() {
		delay, _ := time.ParseDuration(os.Getenv("EXP_DELAY"))
		duration, _ := time.ParseDuration(os.Getenv("EXP_DURATION"))
		time.Sleep(delay)
		if tracePath != "" {
			f, _ := os.Create(tracePath)
			trace.Start(f)
			defer trace.Stop()
		}
		if path := os.Getenv("EXP_PROFILE"); path != "" {
			f, _ := os.Create(path + ".cpu")
			g, _ := os.Create(path + ".mem0")
			h, _ := os.Create(path + ".mem1")
			pprof.Lookup("allocs").WriteTo(g, 0)
			pprof.StartCPUProfile(f)
			defer pprof.Lookup("allocs").WriteTo(h, 0)
			defer pprof.StopCPUProfile()
		}
		time.Sleep(duration)
	}()
})

type mark struct {
	at  time.Time
	cpu int64
	tid int
}

func (m *mark) step(name string) {
	if tracePath == "" {
		return
	}
	var ts unix.Timespec
	unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_THREAD_CPUTIME_ID, uintptr(unsafe.Pointer(&ts)), 0)
	n := mark{time.Now(), ts.Nano(), unix.Gettid()}
	if d := n.at.Sub(m.at); name != "" && d > 1500*time.Microsecond {
		kind := "offcpu"
		if n.tid != m.tid {
			kind = "newthread"
		} else if (n.cpu-m.cpu)*10 > int64(d)*6 {
			kind = "oncpu"
		}
		trace.Log(context.Background(), "phase", fmt.Sprintf("%s/%s %d", name, kind, d))
	}
	*m = n
}

func logIteration(d time.Duration) {
	if tracePath != "" && d > 5*time.Millisecond {
		trace.Log(context.Background(), "long", fmt.Sprint(int64(d)))
	}
}
