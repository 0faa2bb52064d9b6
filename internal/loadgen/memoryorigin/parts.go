package memoryorigin

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"time"
)

// listedPartSegmentCount is the number of complete segments whose parts are listed.
const listedPartSegmentCount = 3

// addPart appends a part, and returns the body of the segment that it completes, or nil.
func (r *rendition) addPart(body []byte, partsPerSegment int) []byte {
	r.parts, r.partCount = append(r.parts[max(0, len(r.parts)+1-2*listedPartSegmentCount*partsPerSegment):], body), r.partCount+1
	if r.partCount%partsPerSegment != 0 {
		return nil
	}
	return slices.Concat(r.parts[len(r.parts)-partsPerSegment:]...)
}

func (o *Origin) appendPartControl(body []byte, segmentDuration time.Duration) []byte {
	if o.PartsPerSegment == 0 {
		return body
	}
	seconds := segmentDuration.Seconds() / float64(o.PartsPerSegment)
	return fmt.Appendf(body, ",PART-HOLD-BACK=%.6f\n#EXT-X-PART-INF:PART-TARGET=%.6f", cmp.Or(o.PartHoldBack.Seconds(), 3*seconds), seconds)
}

// appendParts lists the parts of msn, and the preload hint if that segment is open.
func (o *Origin) appendParts(body []byte, r rendition, msn int, segmentDuration time.Duration) []byte {
	if o.PartsPerSegment == 0 || msn < r.firstMSN+len(r.bodies)-listedPartSegmentCount {
		return body
	}
	for position := msn * o.PartsPerSegment; position < (msn+1)*o.PartsPerSegment; position++ {
		if position == r.partCount {
			return fmt.Appendf(body, "#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"part%d.ts\"\n", position)
		}
		body = fmt.Appendf(body, "#EXT-X-PART:DURATION=%.6f,URI=\"part%d.ts\"\n", segmentDuration.Seconds()/float64(o.PartsPerSegment), position)
	}
	return body
}

func (o *Origin) servePart(writer http.ResponseWriter, request *http.Request, position int) {
	r, hasArrived := o.waitForRendition(writer, request, func(r rendition) bool { return position < r.partCount })
	if index := position - (r.partCount - len(r.parts)); hasArrived && index >= 0 {
		writeBody(writer, "video/mp2t", retainedCount, r.parts[index])
	} else if hasArrived {
		http.NotFound(writer, request)
	}
}
