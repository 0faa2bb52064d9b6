package delivery

import (
	"testing"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/transport"
)

func TestKeyAndInitializationSectionOfTheOpenSegmentAreServed(t *testing.T) {
	f := newPartFixture(t)
	directory := f.join("?latency=low") + "low/"
	section, key := &segment.Resource{Extension: "mp4", Data: []byte("next section")}, &segment.Resource{Extension: "key", Data: []byte("next key")}
	record := f.sealPart("low", 111, 0).PartRecord
	record.Init, record.Keys = section, []segment.Key{{Attributes: "METHOD=SAMPLE-AES", Resource: key}}
	part, err := segment.SealPart(record, []byte("part"))
	testutil.Must(t, err)

	early := f.start(directory+key.FileName(), transport.Request{}).requireHeld()
	f.store.InsertPart(part)
	requireContains(t, early.finishAfter(0, 200), "next key")
	requireContains(t, f.get(directory+"parts.m3u8", 200), section.FileName(), key.FileName())
	requireContains(t, f.start(directory+section.FileName(), transport.Request{}).finishAfter(0, 200), "next section")

	f.publish("low", 113)
	f.store.Rendition("final", "low").SkipTo(113)
	requireContains(t, f.start(directory+key.FileName(), transport.Request{}).finishAfter(0, 200), "next key")
}
