package srt

import (
	"fmt"
	"strings"

	gosrt "github.com/datarhei/gosrt"
)

// The library rejects a caller with unsupported options within Accept2, and tells only its logger, without the caller's address.

const handshakeErrorTopic = "handshake:recv:error"

// remediesByPrefix holds the library's messages that follow a valid SYN cookie. The topic's other messages need only a stray datagram.
var remediesByPrefix = map[string]string{
	"not all required flags":     "keep the encoder's tlpktdrop, nakreport and tsbpd enabled, and use transtype=live",
	"only live ":                 "use transtype=live",
	"MTU is too ":                "use the default mss",
	"peer version insufficient":  "use a newer SRT library",
	"groups ":                    "use a single connection",
	"incompatible packet filter": "remove the encoder's packetfilter",
}

// handshakeLogger passes the reason for each rejected handshake to report.
type handshakeLogger struct {
	gosrt.Logger
	report func(error)
}

func (l handshakeLogger) Print(topic string, socketID uint32, skip int, formatMessage func() string) {
	if topic != handshakeErrorTopic {
		l.Logger.Print(topic, socketID, skip, formatMessage)
		return
	}
	message := formatMessage()
	for prefix, remedy := range remediesByPrefix {
		if strings.HasPrefix(message, prefix) {
			l.report(fmt.Errorf("the handshake was rejected (%.200s): %s", message, remedy))
		}
	}
}
