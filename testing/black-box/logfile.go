// A copy of the log in a file, so that a failed check can be repeated and studied after its cluster has gone.

package main

import (
	"bufio"
	"errors"
	"io"
	"os"

	"google.golang.org/protobuf/encoding/protodelim"

	"blackbox/api"
)

// keptIn reads the log from a file if that exists, and otherwise copies it there as it is read.
func keptIn(path string, log Log) Log {
	if _, err := os.Stat(path); err == nil {
		return readLogFile(path)
	}
	return func(yield func([]*api.Entry, error) bool) {
		file, err := os.Create(path)
		if err != nil {
			yield(nil, err)
			return
		}
		defer file.Close()
		for entries, err := range log {
			_, unsaved := protodelim.MarshalTo(file, &api.ReadLogResponse{Entries: entries})
			if !yield(entries, errors.Join(err, unsaved)) {
				return
			}
		}
	}
}

func readLogFile(path string) Log {
	return func(yield func([]*api.Entry, error) bool) {
		file, err := os.Open(path)
		if err != nil {
			yield(nil, err)
			return
		}
		defer file.Close()
		for reader := bufio.NewReader(file); ; {
			chunk := new(api.ReadLogResponse)
			err := protodelim.UnmarshalOptions{MaxSize: -1}.UnmarshalFrom(reader, chunk)
			if err == io.EOF || !yield(chunk.Entries, err) {
				return
			}
		}
	}
}
