package priorityqueue

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestFirstKeyAlwaysHasTheLowestPriority(t *testing.T) {
	random, queue, priorities := rand.New(rand.NewPCG(1, 2)), New[int](cmp.Compare[int]), map[int]int{}
	for step := range 10_000 {
		if key := random.IntN(20); random.IntN(2) == 0 {
			priorities[key] = random.IntN(100)
			queue.Set(key, priorities[key])
		} else {
			delete(priorities, key)
			queue.Remove(key)
		}
		key, priority, exists := queue.Peek()
		if exists != (len(priorities) > 0) {
			t.Fatalf("step %d: Peek returned %t for %d keys", step, exists, len(priorities))
		}
		if exists && (priority != priorities[key] || priority != slices.Min(slices.Collect(maps.Values(priorities)))) {
			t.Fatalf("step %d: Peek returned key %d with priority %d from %v", step, key, priority, priorities)
		}
	}
}
