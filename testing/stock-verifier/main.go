// Command stock-verifier checks a mendlog receipt or consistency proof with Go's stock packages for
// transparency logs. It shares no code with mendlog, so it shows that the formats are the standard ones.
//
//	stock-verifier -keys FILE RECEIPT
//	stock-verifier -keys FILE [-trusted CHECKPOINT] PROOF
package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"flag"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"
)

const (
	number       = `(0|[1-9][0-9]*)`
	origin       = `((mendlog/[0-9a-f]{16})(?:-[1-9a-f][0-9a-f]{0,15})?)`
	proofAndNote = `((?:[!-~]+\n)*)\n((?s:.*))$`
	openingSize  = 41
	maxReplicas  = 255
	maxTextSize  = 1 << 16
)

var (
	receiptText    = regexp.MustCompile(`^c2sp\.org/tlog-proof@v1\nextra ([!-~]+)\nindex ` + number + `\n` + proofAndNote)
	proofText      = regexp.MustCompile(`^old ` + number + `\n` + proofAndNote)
	checkpointText = regexp.MustCompile(`^` + origin + `\n([1-9][0-9]*)\n([!-~]+)\n\n((?:— [!-~]+ [!-~]+\n)+)$`)
	keyText        = regexp.MustCompile(`^` + origin + `/replica-` + number + `-of-` + number + `\+[0-9a-f]{8}\+([!-~]+)$`)
)

// key is one replica's public key. Its name gives the log, the replica and the size of the cluster.
type key struct {
	note.Verifier
	origin, ledger, encoded string
	replicas                int
}

type checkpoint struct {
	origin, ledger string
	tree           tlog.Tree
	signers        int
}

// parseKeys reads a list of keys. It refuses a list that would let a minority of the replicas sign.
func parseKeys(text string) ([]key, error) {
	var keys []key
	for _, line := range strings.Split(text, "\n") {
		line = strings.TrimSpace(line)
		if line == "" || line[0] == '#' {
			continue
		}
		parts := keyText.FindStringSubmatch(line)
		verifier, err := note.NewVerifier(line)
		if parts == nil || err != nil {
			return nil, fmt.Errorf("the key %q is malformed", line)
		}
		replica, errReplica := strconv.Atoi(parts[3])
		replicas, errReplicas := strconv.Atoi(parts[4])
		if errReplica != nil || errReplicas != nil || replica >= replicas || replicas > maxReplicas {
			return nil, fmt.Errorf("the key %q is malformed", line)
		}
		k := key{verifier, parts[1], parts[2], parts[5], replicas}
		for _, other := range keys {
			sharesKey := k.encoded == other.encoded && k.Name() != other.Name()
			if k.ledger != other.ledger || k.origin == other.origin && (k.replicas != other.replicas || sharesKey) {
				return nil, fmt.Errorf("the keys %s and %s contradict each other", k.Name(), other.Name())
			}
		}
		keys = append(keys, k)
	}
	return keys, nil
}

// decode reads base64 strictly. The stock packages accept several spellings of the same bytes.
func decode(text string) ([]byte, error) {
	return base64.StdEncoding.Strict().DecodeString(text)
}

func parseHashes(lines string) ([]tlog.Hash, error) {
	var hashes []tlog.Hash
	for _, line := range strings.Fields(lines) {
		hash, err := tlog.ParseHash(line)
		if err != nil || hash.String() != line {
			return nil, fmt.Errorf("the hash %q is malformed", line)
		}
		hashes = append(hashes, hash)
	}
	return hashes, nil
}

// parseCheckpoint reads a signed checkpoint, without verifying its signatures.
func parseCheckpoint(text string) (*checkpoint, error) {
	parts := checkpointText.FindStringSubmatch(text)
	if parts == nil {
		return nil, errors.New("the checkpoint is malformed")
	}
	size, err := strconv.ParseInt(parts[3], 10, 64)
	if err != nil {
		return nil, err
	}
	root, err := parseHashes(parts[4])
	if err != nil {
		return nil, err
	}
	words := strings.Fields(parts[5])
	for i := 2; i < len(words); i += 3 {
		if _, err := decode(words[i]); err != nil {
			return nil, fmt.Errorf("a signature is malformed: %w", err)
		}
	}
	return &checkpoint{origin: parts[1], ledger: parts[2], tree: tlog.Tree{N: size, Hash: root[0]}}, nil
}

// verifyCheckpoint requires the signatures of a majority of the replicas. note.Open is content with one.
func verifyCheckpoint(keys []key, text string) (*checkpoint, error) {
	c, err := parseCheckpoint(text)
	if err != nil {
		return nil, err
	}
	var verifiers []note.Verifier
	seen := map[string]bool{}
	// A replica's last key in the list is its current one.
	current := map[string]key{}
	needed := 1
	for _, k := range keys {
		if k.origin == c.origin {
			if !seen[k.encoded] {
				verifiers = append(verifiers, k)
			}
			seen[k.encoded] = true
			current[k.Name()] = k
			needed = k.replicas/2 + 1
		}
	}
	// One dishonest replica can call itself a restored cluster of one, and would sign alone.
	for _, k := range keys {
		if len(verifiers) > 0 && needed == 1 && k.replicas > 1 {
			return nil, errors.New("the checkpoint is from a cluster of one, but the list has a larger cluster's keys")
		}
	}
	opened, err := note.Open([]byte(text), note.VerifierList(verifiers...))
	if err != nil {
		return nil, err
	}
	// note.Open skips a second signature by one key, even if it is wrong. So open each by itself too.
	body, signatures, _ := strings.Cut(text, "\n\n")
	for _, line := range strings.SplitAfter(signatures, "\n") {
		var wrong *note.InvalidSignatureError
		if _, err := note.Open([]byte(body+"\n\n"+line), note.VerifierList(verifiers...)); errors.As(err, &wrong) {
			return nil, err
		}
	}
	// The old and the new key of a replaced replica have the same name, and so count once.
	names := map[string]bool{}
	for _, signature := range opened.Sigs {
		names[signature.Name] = true
	}
	if c.signers = len(names); c.signers < needed {
		return nil, fmt.Errorf("the checkpoint needs %d verified signatures, and has %d", needed, c.signers)
	}
	for _, signature := range opened.Sigs {
		if current[signature.Name].KeyHash() == signature.Hash {
			return c, nil
		}
	}
	return nil, errors.New("only retired keys have signed the checkpoint")
}

func verifyReceipt(keys []key, text string) (*checkpoint, error) {
	parts := receiptText.FindStringSubmatch(text)
	if parts == nil {
		return nil, errors.New("the receipt is malformed")
	}
	extra, err := decode(parts[1])
	if err != nil || extra[0] != 0 && extra[0] != openingSize || len(extra) < 1+int(extra[0])+1+sha256.Size {
		return nil, errors.New("the extra line is malformed")
	}
	opening, leaf := extra[1:1+extra[0]], extra[1+extra[0]:]
	commitment := sha256.Sum256(append([]byte{2}, opening...))
	if len(opening) > 0 && !bytes.Equal(commitment[:], leaf[1:1+sha256.Size]) {
		return nil, errors.New("the opening does not match the leaf's commitment")
	}
	index, err := strconv.ParseInt(parts[2], 10, 64)
	if err != nil {
		return nil, err
	}
	proof, err := parseHashes(parts[3])
	if err != nil {
		return nil, err
	}
	c, err := verifyCheckpoint(keys, parts[4])
	if err != nil {
		return nil, err
	}
	for _, k := range keys {
		if k.origin != c.origin && k.origin != k.ledger {
			return nil, fmt.Errorf("the list also has keys of %s, a restored log that may have given this entry up", k.origin)
		}
	}
	return c, tlog.CheckRecord(proof, c.tree.N, c.tree.Hash, index, tlog.RecordHash(leaf))
}

// verifyConsistency checks a proof from the checkpoint in trusted, or from size 0 if trusted is empty.
func verifyConsistency(keys []key, trusted, text string) (*checkpoint, error) {
	parts := proofText.FindStringSubmatch(text)
	if parts == nil {
		return nil, errors.New("the consistency proof is malformed")
	}
	proof, err := parseHashes(parts[2])
	if err != nil {
		return nil, err
	}
	c, err := verifyCheckpoint(keys, parts[3])
	if err != nil || trusted == "" && parts[1] == "0" && len(proof) == 0 {
		return c, err
	}
	// A receipt and a consistency proof each end with a checkpoint, so either may be given as trusted.
	if !strings.HasPrefix(trusted, "mendlog/") {
		_, trusted, _ = strings.Cut(trusted, "\n\n")
	}
	old, err := parseCheckpoint(trusted)
	if err != nil || old.ledger != c.ledger || strconv.FormatInt(old.tree.N, 10) != parts[1] {
		return nil, errors.New("the proof does not start from the trusted checkpoint")
	}
	return c, tlog.CheckTree(proof, c.tree.N, c.tree.Hash, old.tree.N, old.tree.Hash)
}

// verify checks text, which is a receipt or a consistency proof, and returns its checkpoint.
func verify(keyList, trusted, text string) (*checkpoint, error) {
	keys, err := parseKeys(keyList)
	if err != nil {
		return nil, err
	}
	if len(text) > maxTextSize || len(trusted) > maxTextSize {
		return nil, errors.New("the text is too long")
	}
	if trusted != "" || strings.HasPrefix(text, "old ") {
		return verifyConsistency(keys, trusted, text)
	}
	return verifyReceipt(keys, text)
}

func main() {
	keys := flag.String("keys", "", "the file of the replicas' public keys")
	trusted := flag.String("trusted", os.DevNull, "for a consistency proof, the file of the earlier checkpoint")
	flag.Parse()
	if *keys == "" || flag.NArg() != 1 {
		flag.Usage()
		os.Exit(2)
	}
	c, err := verify(read(*keys), read(*trusted), read(flag.Arg(0)))
	exitOn(err)
	fmt.Printf("verified: %s at size %d, with %d signatures\n", c.origin, c.tree.N, c.signers)
}

func read(path string) string {
	data, err := os.ReadFile(path)
	exitOn(err)
	return string(data)
}

func exitOn(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, "error:", err)
		os.Exit(1)
	}
}
