package loadtable

import (
	"cmp"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
)

type section struct {
	sectionKey
	content []byte
}

// sectionWriter remembers the sections that one connection has carried. The zero value has sent none.
type sectionWriter struct {
	sent map[sectionKey]sentSection
	// writeCount counts the sections that were sent, and messageCount the calls of appendChanges.
	writeCount, messageCount uint64
}

// sentSection holds the sectionWriter's counts at its last change, and at the last message in which it existed.
type sentSection struct{ digest, writeCount, messageCount uint64 }

// unlimitedBytes is the byteLimit of a link without a budget.
const unlimitedBytes = math.MaxInt

// appendChanges appends the sections that differ from those sent, and removes those that sections lacks. It stops once
// it has exceeded byteLimit. The section that has waited longest comes first, so a limit delays all of them equally.
func (w *sectionWriter) appendChanges(message []byte, sections []section, byteLimit int) []byte {
	if w.messageCount++; w.sent == nil {
		w.sent = map[sectionKey]sentSection{}
	}
	sections = slices.DeleteFunc(sections, func(offered section) bool {
		sent, exists := w.sent[offered.sectionKey]
		if sent.messageCount = w.messageCount; exists && len(offered.content) > 0 {
			w.sent[offered.sectionKey] = sent
		}
		return len(offered.content) == 0 || sent.digest == xxhash.Sum64(offered.content)
	})
	for key, sent := range w.sent {
		if sent.messageCount != w.messageCount {
			message = appendSection(message, key, nil)
			delete(w.sent, key)
		}
	}
	slices.SortFunc(sections, func(a, b section) int {
		return cmp.Or(cmp.Compare(w.sent[a.sectionKey].writeCount, w.sent[b.sectionKey].writeCount), cmp.Compare(a.zone, b.zone), cmp.Compare(a.kind, b.kind))
	})
	startLength := len(message)
	for _, changed := range sections {
		if len(message)-startLength >= byteLimit {
			break
		}
		w.writeCount++
		message = appendSection(message, changed.sectionKey, changed.content)
		w.sent[changed.sectionKey] = sentSection{xxhash.Sum64(changed.content), w.writeCount, w.messageCount}
	}
	return message
}
