package listener

// HTTP2EncoderTableSize is the http.HTTP2Config.MaxEncoderHeaderTableSize of every server. No entry fits, and 0 would select the default.
// net/http applies a client's SETTINGS_HEADER_TABLE_SIZE while another goroutine encodes a response, and concurrent
// writes to the table's maps end the process.
const HTTP2EncoderTableSize = 1
