//go:build linux

package main

import (
	"bytes"
	"fmt"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/segrelay/segrelay/internal/transport/scheduler"
	"github.com/segrelay/segrelay/internal/transport/tlsrecord"
)

// turnsPerPoll bounds the writes between two looks for requests.
const turnsPerPoll = 16

// worker is one thread with its own connections.
type worker struct {
	options
	config          *tlsrecord.Config
	parent          *origin
	epollFD, wakeFD int
	connections     map[int32]*connection
	objects         map[string]*object
	// queue holds the connections that have bytes to write, by the time of that write.
	queue         scheduler.Queue
	input, output []byte
	// ring and pages are nil unless --send selects them.
	ring  *ring
	pages *pagePool
	now   time.Time

	mu    sync.Mutex
	tasks []func()
}

// object is a response, or the connections that wait for it.
type object struct {
	response []byte
	waiters  []*connection
}

func newWorker(o options, config *tlsrecord.Config, parent *origin) *worker {
	w := &worker{options: o, config: config, parent: parent, connections: map[int32]*connection{}, objects: map[string]*object{}, input: make([]byte, 4096)}
	var err error
	w.epollFD, err = unix.EpollCreate1(0)
	exitOnError(err)
	w.wakeFD, err = unix.Eventfd(0, unix.EFD_NONBLOCK)
	exitOnError(err)
	w.watchDescriptor(unix.EPOLL_CTL_ADD, w.wakeFD, unix.EPOLLIN)
	return w
}

func (w *worker) watchDescriptor(operation, fd int, events uint32) {
	exitOnError(unix.EpollCtl(w.epollFD, operation, fd, &unix.EpollEvent{Events: events | unix.EPOLLET, Fd: int32(fd)}))
}

func (w *worker) post(task func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.tasks = append(w.tasks, task)
	_, err := unix.Write(w.wakeFD, []byte{1, 0, 0, 0, 0, 0, 0, 0})
	exitOnError(err)
}

func (w *worker) addConnection(fd int) {
	c := &connection{worker: w, fd: fd}
	c.task.Runner, c.tls = c, tlsrecord.NewConn(w.config, c.readSocket, &w.output)
	w.connections[int32(fd)] = c
	w.watchDescriptor(unix.EPOLL_CTL_ADD, fd, unix.EPOLLIN|unix.EPOLLOUT)
}

// pinThread keeps the calling goroutine on the allowed core with index.
func pinThread(index int) {
	runtime.LockOSThread()
	var allowed, chosen unix.CPUSet
	exitOnError(unix.SchedGetaffinity(0, &allowed))
	for core, count := 0, 0; chosen.Count() == 0; core++ {
		if allowed.IsSet(core) {
			if count == index%allowed.Count() {
				chosen.Set(core)
			}
			count++
		}
	}
	exitOnError(unix.SchedSetaffinity(0, &chosen))
}

func (w *worker) run(index int, ready *sync.WaitGroup) {
	pinThread(index)
	if w.Send == "splice" {
		w.pages = newPagePool()
	} else if w.Send != "syscall" {
		w.ring = newRing(w.Send == "zerocopy")
	}
	ready.Done()
	events := make([]unix.EpollEvent, 256)
	for {
		timeout := -1
		if w.hasDueWrite() {
			timeout = 0
		} else if !w.queue.IsEmpty() {
			timeout = 1
		}
		count, _ := unix.EpollWait(w.epollFD, events, timeout) // An interrupted wait returns -1.
		w.now = time.Now()
		for _, event := range events[:max(count, 0)] {
			if c := w.connections[event.Fd]; c != nil {
				c.handleEvents(event.Events)
			} else {
				w.runTasks()
			}
		}
		for turn := 0; turn < turnsPerPoll && w.hasDueWrite(); turn++ {
			w.queue.Pop().RunTask()
			w.now = time.Now()
		}
		if w.ring != nil {
			w.ring.submitSends()
		}
	}
}

func (w *worker) hasDueWrite() bool { return w.queue.MeasureDelay(scheduler.ClassPlaying, w.now) > 0 }

func (w *worker) runTasks() {
	w.mu.Lock()
	tasks := w.tasks
	w.tasks = nil
	w.mu.Unlock()
	for _, task := range tasks {
		task()
	}
}

// serveTarget gives c the response for target, now or when the parent has answered.
func (w *worker) serveTarget(c *connection, target []byte) {
	key := target
	if bytes.Contains(target, []byte(".m3u8")) && !bytes.Contains(target, []byte("_HLS_msn")) {
		key = fmt.Appendf(nil, "%s %d", target, w.now.UnixMilli()/50) // It changes.
	}
	found := w.objects[string(key)]
	if found == nil {
		found = &object{}
		w.objects[string(key)] = found
		go w.fetchObject(found, string(key), string(target))
	}
	if found.response == nil {
		found.waiters = append(found.waiters, c)
	} else {
		c.startResponse(found.response)
	}
}

func (w *worker) fetchObject(fetched *object, key, target string) {
	response := w.parent.fetchResponse(key, target)
	w.post(func() {
		fetched.response = response
		for _, c := range fetched.waiters {
			c.startResponse(response)
		}
	})
	time.Sleep(retentionTime)
	w.post(func() { delete(w.objects, key) })
}
