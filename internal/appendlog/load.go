package appendlog

import (
	"context"
	"errors"
	"hash/crc32"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// MaxReadAttempts and ReadRetryDelay bound the delay that unreadable blocks add to Load.
	MaxReadAttempts = 4
	ReadRetryDelay  = 250 * time.Millisecond
)

// fileScan is the progress of Load in one file.
type fileScan struct {
	file *logFile
	// unread holds the ranges that remain, and err the last error of reading one.
	unread []extent
	err    error
}

// Load passes every intact record to visit, which must not keep payload. Records are in the order of their commits,
// unless a read had to be repeated. It releases damaged records, and returns their number, in which adjacent ones may
// count once. What it cannot read stays on the disk. It is called once, and then SyncLoaded unless ctx has ended.
func (l *Log) Load(ctx context.Context, visit func(location Location, payload []byte)) (damagedCount int) {
	scans := l.listFiles()
	for attempt := 1; attempt <= MaxReadAttempts && len(scans) > 0 && ctx.Err() == nil; attempt++ {
		if attempt > 1 {
			time.Sleep(ReadRetryDelay)
		}
		scans = slices.DeleteFunc(scans, func(scan *fileScan) bool {
			damagedCount += l.scanFile(ctx, scan, visit)
			return len(scan.unread) == 0
		})
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, scan := range scans {
		scan.file.referenceCount++ // This reference keeps the unread records for the next process.
		if ctx.Err() == nil {
			l.options.Logger.Error("cannot read all of a log file; the rest stays on the disk", "error", scan.err)
		}
	}
	l.unsynced = slices.DeleteFunc(l.unsynced, func(file *logFile) bool {
		if file.size == 0 {
			file.referenceCount--
		}
		return file.size == 0
	})
	return damagedCount
}

// listFiles registers the directory's files, oldest first.
func (l *Log) listFiles() (scans []*fileScan) {
	entries, err := os.ReadDir(l.options.Directory)
	if ignoreNotExist(err) != nil {
		l.options.Logger.Error("cannot list the log files", "directory", l.options.Directory, "error", err)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, entry := range entries {
		digits, hasSuffix := strings.CutSuffix(entry.Name(), FileSuffix)
		if id, err := strconv.ParseUint(digits, 16, 63); hasSuffix && len(digits) == 16 && err == nil {
			file := l.newFile(id)
			l.files[file], l.unsynced, l.lastID = struct{}{}, append(l.unsynced, file), max(l.lastID, id)
			scans = append(scans, &fileScan{file: file, unread: []extent{{0, math.MaxInt64}}})
		}
	}
	return scans
}

// scanFile reads scan.unread, and leaves there what it could not read.
func (l *Log) scanFile(ctx context.Context, scan *fileScan, visit func(Location, []byte)) (damagedCount int) {
	opened, err := os.Open(scan.file.path)
	if scan.err = err; err != nil {
		return 0
	}
	defer opened.Close()
	info, err := opened.Stat()
	if scan.err = err; err != nil {
		return 0
	}
	scan.file.size = info.Size()
	reader, ranges := recordReader{log: l, file: scan.file, opened: opened}, scan.unread
	scan.unread = nil
	var offset int64 // A record that starts in one range may cover the next.
	for _, remaining := range ranges {
		// mayBePayload is true from a block without a valid header until the next record.
		mayBePayload := false
		for offset = max(offset, remaining.start); offset < min(remaining.end, scan.file.size); {
			if ctx.Err() != nil {
				scan.unread = append(scan.unread, extent{offset, remaining.end})
				break
			}
			end, payload, err := reader.readRecord(offset)
			switch {
			case err == nil:
				l.mu.Lock()
				scan.file.referenceCount++
				l.mu.Unlock()
				visit(Location{scan.file, extent{offset, end}}, payload)
			case err == errErased:
			case err == errNoHeader && len(scan.unread) > 0: // The block may belong to a record whose header was unreadable.
				scan.unread = append(scan.unread, extent{offset, end})
			case err == errNoHeader || err == errDamaged || err == errUncommitted:
				if err == errDamaged || err == errNoHeader && !mayBePayload {
					damagedCount++
					l.options.Logger.Warn("erasing a damaged record", "file", scan.file.path, "offset", offset, "error", err)
				}
				l.mu.Lock()
				scan.file.released = append(scan.file.released, extent{offset, end})
				l.mu.Unlock()
			default:
				scan.unread, scan.err = append(scan.unread, extent{offset, end}), err
			}
			offset, mayBePayload = end, err == errNoHeader || err == errErased && mayBePayload
		}
	}
	scan.unread = mergeExtents(scan.unread)
	return damagedCount
}

// The results of readRecord that tell something about the content.
var (
	errErased      = errors.New("the block is erased")
	errNoHeader    = errors.New("the block has no valid header")
	errDamaged     = errors.New("the payload is truncated or does not match its checksum")
	errUncommitted = errors.New("the record's commit was not confirmed")
)

type recordReader struct {
	log    *Log
	file   *logFile
	opened *os.File
	buffer []byte
}

// readRecord returns the payload of the record at offset. With or without an error, the next one may start at end.
func (r *recordReader) readRecord(offset int64) (end int64, payload []byte, err error) {
	var encoded [headerSize]byte
	end = offset + BlockSize
	if _, err := r.log.options.ReadAt(r.opened, encoded[:min(headerSize, r.file.size-offset)], offset); err != nil {
		return end, nil, err
	}
	if encoded == [headerSize]byte{} {
		if dataOffset, err := r.opened.Seek(end, unix.SEEK_DATA); err == nil {
			end = dataOffset / BlockSize * BlockSize
		} else if errors.Is(err, unix.ENXIO) {
			end = r.file.size
		}
		return end, nil, errErased
	}
	decoded, isValid := decodeHeader(encoded, r.file.id, offset)
	if !isValid {
		return end, nil, errNoHeader
	}
	payloadSize := int(decoded.payloadSize)
	switch end = offset + measureRecord(payloadSize); {
	case offset+headerSize+int64(payloadSize) > r.file.size:
		return end, nil, errDamaged
	case decoded.minFileSize > r.file.size:
		return end, nil, errUncommitted
	}
	r.buffer = slices.Grow(r.buffer[:0], payloadSize)[:payloadSize]
	if _, err := r.log.options.ReadAt(r.opened, r.buffer, offset+headerSize); err != nil {
		return end, nil, err
	}
	if crc32.Checksum(r.buffer, checksumTable) != decoded.payloadChecksum {
		return end, nil, errDamaged
	}
	return end, r.buffer, nil
}
