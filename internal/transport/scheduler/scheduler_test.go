package scheduler

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/segrelay/segrelay/internal/transport"
)

var start = time.Unix(1e9, 0)

func TestEachClassRunsInOrderOfItsMostUrgentPriorities(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var queue Queue
		var tasks [20]Task
		expected := map[*Task]Priority{}
		drawTask := func(t *rapid.T) *Task { return &tasks[rapid.IntRange(0, len(tasks)-1).Draw(t, "task")] }
		t.Repeat(map[string]func(*rapid.T){
			"push": func(t *rapid.T) {
				task, class := drawTask(t), Class(rapid.IntRange(0, int(classCount)-1).Draw(t, "class"))
				priority := Priority{class, start.Add(time.Duration(rapid.IntRange(0, 9).Draw(t, "time")))}
				if previous, isQueued := expected[task]; !isQueued || priority.Before(previous) {
					expected[task] = priority
				}
				queue.Push(task, priority)
			},
			"remove": func(t *rapid.T) {
				task := drawTask(t)
				delete(expected, task)
				queue.Remove(task)
			},
			"pop": func(t *rapid.T) {
				if queue.IsEmpty() != (len(expected) == 0) {
					t.Fatalf("expected %d tasks, got IsEmpty %t", len(expected), queue.IsEmpty())
				}
				if queue.IsEmpty() {
					return
				}
				task := queue.Pop()
				for _, other := range expected {
					if actual := task.Priority(); actual != expected[task] || other.Class == actual.Class && other.Before(actual) {
						t.Fatalf("got %v, which was queued as %v, while %v waited", actual, expected[task], other)
					}
				}
				delete(expected, task)
				queue.Charge(task.Priority(), start, time.Millisecond)
			},
		})
	})
}

// measureShares keeps each of classes busy for a second with tasks that are due at start, and returns the share of the time that it got.
func measureShares(queue *Queue, now time.Time, classes ...Class) (shares [classCount]float64) {
	turnTimes := [classCount]time.Duration{100e3, 100e3, 100e3, 10e3, 10e3, 400e3, 10e3}
	var tasks [classCount]Task
	for elapsed := time.Duration(0); elapsed < time.Second; {
		for _, class := range classes {
			queue.Push(&tasks[class], Priority{class, start})
		}
		class := queue.Pop().Priority().Class
		queue.Charge(Priority{class, start}, now, turnTimes[class])
		shares[class] += turnTimes[class].Seconds()
		elapsed += turnTimes[class]
	}
	for class := range tasks {
		queue.Remove(&tasks[class])
	}
	return shares
}

func TestFloodsGetLittleTimeWhileViewersWaitAndAllOfTheRest(t *testing.T) {
	var queue Queue
	measureShares(&queue, start, ClassPlaying)                         // The other classes must save no credit meanwhile.
	queue.Charge(Priority{ClassPlaying, start}, start, 10*time.Second) // Nor during a pause of the process.
	if shares := measureShares(&queue, start.Add(-1), ClassPlaying, ClassJoining, ClassHandshake, ClassRefused); shares[ClassPlaying] < 0.92 || shares[ClassHandshake] < 0.03 {
		t.Errorf("expected 92%% for playing viewers and 3%% for handshakes, got %v", shares)
	}
	if shares := measureShares(&queue, start, ClassHandshake, ClassRefused); shares[ClassHandshake] < 0.87 || shares[ClassRefused] < 0.12 {
		t.Errorf("expected 87%% for handshakes and 12%% for refused clients, got %v", shares)
	}
}

func TestNewConnectionsGetAThirdWhileViewersHaveSpareTime(t *testing.T) {
	shares := measureShares(new(Queue), start.Add(-deliveryHorizon*3/4), ClassPlaying, ClassJoining, ClassHandshake, ClassRefused)
	if shares[ClassPlaying] < 0.65 || shares[ClassHandshake]+shares[ClassJoining] < 0.32 || shares[ClassRefused] > 0.01 {
		t.Errorf("expected 65%% for playing viewers, 32%% for new connections and at most 1%% for refused clients, got %v", shares)
	}
}

func TestCatchUpYieldsToJoinsOnlyWhileItHasSpareTime(t *testing.T) {
	var queue Queue
	early, due := measureShares(&queue, start.Add(-1), ClassCatchingUp, ClassHandshake), measureShares(&queue, start, ClassCatchingUp, ClassHandshake)
	if early[ClassHandshake] < 0.66 || due[ClassCatchingUp] < 0.96 {
		t.Errorf("expected 66%% for handshakes before StartBy and 96%% for viewers after it, got %v and %v", early, due)
	}
	if shares := measureShares(&queue, start, ClassPlaying, ClassCatchingUp, ClassHandshake); shares[ClassCatchingUp] > 0 || shares[ClassHandshake] < 0.01 {
		t.Errorf("expected no catch-up while a more urgent viewer waits, and 1%% for handshakes, got %v", shares)
	}
	for bufferedTime, expected := range map[time.Duration]Priority{time.Second: {ClassPlaying, start.Add(time.Second)}, 5 * time.Second: {ClassCatchingUp, start.Add(2 * time.Second)}} {
		if actual := PrioritizeCatchUp(start, start.Add(bufferedTime), 750e3, transport.Path{}); actual != expected {
			t.Errorf("with %v buffered: expected %v, got %v", bufferedTime, expected, actual)
		}
	}
}

func TestResponsesAreOrderedBySlack(t *testing.T) {
	fast := transport.Path{MinRoundTripTime: 10 * time.Millisecond, PeakDeliveryRate: 25e6}
	slow := transport.Path{MinRoundTripTime: 80 * time.Millisecond, PeakDeliveryRate: 2.5e6}
	prioritize := func(buffered time.Duration, byteCount int, path transport.Path) Priority {
		return PrioritizeResponse(ClassPlaying, start, start.Add(buffered), byteCount, path)
	}
	expected := []Priority{
		prioritize(200*time.Millisecond, 750e3, slow),
		PrioritizeResponse(ClassPlaying, start, time.Time{}, 1000, fast),
		prioritize(200*time.Millisecond, 750e3, fast),
		prioritize(time.Hour, 750e3, slow),
		prioritize(2*time.Second, 100e3, slow),
		prioritize(2*time.Second, 750e3, fast),
		prioritize(2*time.Second, 750e3, transport.Path{}),
	}
	for index := range len(expected) - 1 {
		if !expected[index].Before(expected[index+1]) {
			t.Errorf("expected response %d before the next, got %v and %v", index, expected[index], expected[index+1])
		}
	}
}

func TestLastingHandshakeOverloadServesTheNewestFirst(t *testing.T) {
	for delay, isNewestExpected := range map[time.Duration]bool{5 * time.Second: false, 6 * time.Second: true} {
		var queue Queue
		var oldest, newest Task
		queue.Push(&oldest, queue.PrioritizeHandshake(ClassJoining, start, 0, 5*time.Second))
		queue.Push(&newest, queue.PrioritizeHandshake(ClassJoining, start.Add(delay), 0, 5*time.Second))
		if isNewest := queue.Pop() == &newest; isNewest != isNewestExpected {
			t.Errorf("after %v: expected newest first to be %t", delay, isNewestExpected)
		}
	}
}

func TestOnlyAFloodOfRequestsIsPenalized(t *testing.T) {
	var meter RequestMeter
	now := start
	for range 1000 { // Five parts a second in three renditions, each with a playlist request.
		now = now.Add(200 * time.Millisecond)
		for range 6 {
			meter.CountRequest(now)
		}
		if actual := meter.GetPenalty(now); actual != 0 {
			t.Fatalf("expected no penalty for a viewer of parts, got %v", actual)
		}
	}
	for range 10_000 {
		meter.CountRequest(now)
	}
	if during, after := meter.GetPenalty(now), meter.GetPenalty(now.Add(maxPenalty)); during <= deliveryHorizon || after != 0 {
		t.Errorf("expected a penalty above %v that ends, got %v and %v", deliveryHorizon, during, after)
	}
}

func TestRequestsPrecedeOnlyLateResponses(t *testing.T) {
	for lateness, expected := range map[time.Duration]bool{50 * time.Millisecond: false, time.Second: true} {
		queue, response := new(Queue), Priority{ClassPlaying, start.Add(-lateness)}
		queue.Push(new(Task), response)
		if actual := queue.PrioritizeRequest(start).Before(response); actual != expected {
			t.Errorf("lateness %v: expected the request to be first %t, got %t", lateness, expected, actual)
		}
	}
}

func TestLongUnreadRequestsGetAFifthUnlessViewersAreLate(t *testing.T) {
	for lateness, expectedCount := range map[time.Duration]int{0: 200, maxPlayingDelay: 6} {
		var queue Queue
		var playing, refused Task
		actualCount := 0
		for range 1000 {
			queue.Push(&playing, Priority{ClassPlaying, start.Add(-lateness)})
			queue.Push(&refused, Priority{ClassRefused, start.Add(-2 * LongWaitTime)})
			task := queue.Pop()
			if queue.Charge(task.Priority(), start, time.Millisecond); task == &refused {
				actualCount++
			}
		}
		if actualCount < expectedCount-1 || actualCount > expectedCount+1 {
			t.Errorf("viewers %v late: expected %d of 1000 turns for refused clients, got %d", lateness, expectedCount, actualCount)
		}
	}
}

func TestPacerSharesTheRateAndPrefersPlayingViewers(t *testing.T) {
	var pacer Pacer
	now := time.Now()
	pacer.SetRate(now, 1e6)
	byteCounts := map[Class]int{}
	for range 1000 {
		now = now.Add(time.Millisecond)
		for _, class := range []Class{ClassStarting, ClassPlaying} { // Two loops.
			for pacer.MayWrite(class, now) {
				pacer.CountBytes(now, 500)
				byteCounts[class] += 500
			}
		}
	}
	if total := byteCounts[ClassPlaying] + byteCounts[ClassStarting]; total < 1e6 || total > 1.01e6 || byteCounts[ClassStarting] > 0.01e6 {
		t.Errorf("expected 1 MB in 1 s, nearly all for ClassPlaying, got %v", byteCounts)
	}
	if pacer.SetRate(now, 0); !pacer.MayWrite(ClassStarting, now) {
		t.Error("expected no wait without a rate")
	}
}

func TestPacerReturnsTheUnusedPartOfAGrant(t *testing.T) {
	const grantBytes, bodyBytes = 2000, 500
	var pacer Pacer
	now, totalBytes := time.Now(), 0
	pacer.SetRate(now, 1e6)
	for range 1000 {
		for now = now.Add(time.Millisecond); pacer.MayWrite(ClassPlaying, now); totalBytes += bodyBytes {
			pacer.CountBytes(now, grantBytes)
			pacer.CountBytes(now, bodyBytes-grantBytes)
		}
	}
	if totalBytes < 1e6 || totalBytes > 1.01e6 {
		t.Errorf("expected 1 MB in 1 s, got %d bytes", totalBytes)
	}
}

func TestArrivingViewersShareTheLoopWithThoseWhoCanWait(t *testing.T) {
	for _, test := range []struct {
		areWatching            bool
		playingStartBy         time.Duration
		minPercent, maxPercent int
	}{{false, 200 * time.Millisecond, 2, 6}, {true, 200 * time.Millisecond, 45, 55}, {true, -time.Second, 15, 25}} {
		var queue Queue
		for range arrivalSampleCount {
			queue.RecordArrival(test.areWatching)
		}
		for range 100 {
			queue.Push(&Task{}, Priority{ClassHandshake, start})
			queue.Push(&Task{}, Priority{ClassPlaying, start.Add(test.playingStartBy)})
		}
		handshakeCount := 0
		for range 100 {
			priority := queue.Pop().Priority()
			if queue.Charge(priority, start, time.Millisecond); priority.Class == ClassHandshake {
				handshakeCount++
			}
		}
		if handshakeCount < test.minPercent || handshakeCount > test.maxPercent {
			t.Errorf("%+v: got %d%% of the time for handshakes", test, handshakeCount)
		}
	}
}
