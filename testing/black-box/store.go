// The store command, which serves a directory as one S3 bucket, and takes its time over each read as a real store does.
// It checks no signature. The directory can still be given to mendlog as a file:// store, and damaged like one.

package main

import (
	"encoding/xml"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// A bucket is a directory of objects.
type bucket struct {
	root  string
	delay time.Duration
}

func storeCommand(flags *flag.FlagSet) func() error {
	var b bucket
	flags.StringVar(&b.root, "data", "", "the directory; while it cannot be written, the store is down")
	flags.DurationVar(&b.delay, "delay", 20*time.Millisecond, "how long each read takes")
	address := flags.String("listen", "127.0.0.1:9000", "where to listen")
	return func() error { return http.ListenAndServe(*address, b) }
}

func s3Error(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
}

func (b bucket) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	_, key, _ := strings.Cut(path.Clean(r.URL.Path)[1:], "/")
	if r.Method != http.MethodPut {
		time.Sleep(b.delay)
	}
	var err error
	switch w.Header().Set("ETag", `"none"`); {
	case unix.Access(b.root, unix.W_OK) != nil:
		err = errors.New("down")
	case r.Method == http.MethodPut:
		err = b.put(filepath.Join(b.root, key), r)
	case key == "":
		err = b.list(w, r)
	default:
		var file *os.File
		if file, err = os.Open(filepath.Join(b.root, key)); err == nil {
			defer file.Close()
			http.ServeContent(w, r, "", began, file)
		} else if errors.Is(err, fs.ErrNotExist) && unix.Access(b.root, unix.W_OK) == nil {
			s3Error(w, http.StatusNotFound, "NoSuchKey")
			return
		}
	}
	if errors.Is(err, fs.ErrExist) {
		s3Error(w, http.StatusPreconditionFailed, "PreconditionFailed")
	} else if err != nil {
		s3Error(w, http.StatusServiceUnavailable, "SlowDown")
	}
}

// put writes a whole object or nothing. Its file is made outside the bucket, on the same file system.
func (b bucket) put(target string, r *http.Request) error {
	file, err := os.CreateTemp(filepath.Dir(b.root), "upload-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = io.Copy(file, r.Body)
	if err := errors.Join(err, file.Close(), os.MkdirAll(filepath.Dir(target), 0o755)); err != nil {
		return err
	}
	if r.Header.Get("If-None-Match") != "" {
		return os.Link(file.Name(), target)
	}
	return os.Rename(file.Name(), target)
}

func (b bucket) list(w http.ResponseWriter, r *http.Request) error {
	type object struct {
		Key          string
		Size         int64
		LastModified string
	}
	type ListBucketResult struct {
		Contents              []object
		IsTruncated           bool
		NextContinuationToken string `xml:",omitempty"`
	}
	var result ListBucketResult
	query := r.URL.Query()
	prefix, after := query.Get("prefix"), max(query.Get("start-after"), query.Get("continuation-token"))
	filepath.WalkDir(filepath.Join(b.root, path.Dir("/"+prefix)), func(name string, entry fs.DirEntry, err error) error {
		if key := strings.TrimPrefix(name, b.root+"/"); err == nil && !entry.IsDir() && strings.HasPrefix(key, prefix) && key > after {
			if info, err := entry.Info(); err == nil {
				result.Contents = append(result.Contents, object{key, info.Size(), info.ModTime().UTC().Format(time.RFC3339)})
			}
		}
		return nil
	})
	if err := unix.Access(b.root, unix.W_OK); err != nil {
		return err
	}
	slices.SortFunc(result.Contents, func(a, b object) int { return strings.Compare(a.Key, b.Key) })
	most, err := strconv.Atoi(query.Get("max-keys"))
	if err != nil || most < 1 {
		most = 1000
	}
	if len(result.Contents) > most {
		result = ListBucketResult{result.Contents[:most], true, result.Contents[most-1].Key}
	}
	return xml.NewEncoder(w).Encode(result)
}
