module github.com/segrelay/segrelay

go 1.26.0

require golang.org/x/sys v0.51.0

require (
	github.com/abema/go-mp4 v1.7.1 // indirect
	github.com/bluenviron/mediacommon/v2 v2.9.3
	github.com/google/uuid v1.3.0 // indirect
)
