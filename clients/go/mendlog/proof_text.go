package mendlog

// This file parses the text of receipts, proofs, checkpoints and keys. Each value has one accepted spelling, so a
// changed byte never parses to the same value.

import (
	"crypto/ed25519"
	"encoding/base64"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"
)

const (
	maxTextSize   = 1 << 16
	maxSignatures = 100

	numberForm    = `0|[1-9][0-9]{0,18}`
	base64Form    = `[A-Za-z0-9+/=]+`
	hashForm      = `[A-Za-z0-9+/]{43}=`
	originForm    = `(?P<origin>mendlog/(?P<ledger>[0-9a-f]{16})(?:-[1-9a-f][0-9a-f]{0,15})?)`
	signatureForm = "\u2014 " + `([^\x00-\x20+]+) (` + base64Form + `)\n`
	proofForm     = `(?P<proof>(?:` + hashForm + `\n)*)\n(?P<note>(?s:.*))`
)

var (
	keyPattern = whole(`(?P<name>` + originForm + `/replica-(?P<replica>` + numberForm + `)-of-(?P<replicas>` + numberForm +
		`))\+[0-9a-f]{8}\+(?P<key>` + base64Form + `)`)
	checkpointPattern = whole(`(?P<body>` + originForm + `\n(?P<size>` + numberForm + `)\n(?P<root>` + hashForm +
		`)\n)\n(?P<signatures>(?:` + signatureForm + `)+)`)
	receiptPattern     = whole(`c2sp\.org/tlog-proof@v1\nextra (?P<extra>` + base64Form + `)\nindex (?P<index>` + numberForm + `)\n` + proofForm)
	consistencyPattern = whole(`old (?P<old>` + numberForm + `)\n` + proofForm)
	positionPattern    = whole(`# key ([0-9a-f]{8}) was current at position (` + numberForm + `)`)
	signaturePattern   = regexp.MustCompile(signatureForm)
)

func whole(form string) *regexp.Regexp {
	return regexp.MustCompile(`\A` + form + `\z`)
}

// parser reads the named parts of one text. After any of them is malformed, `err` says so.
type parser struct {
	what    string
	pattern *regexp.Regexp
	parts   []string
	err     error
}

func parse(pattern *regexp.Regexp, text, what string) *parser {
	p := &parser{what: what, pattern: pattern}
	if len(text) <= maxTextSize {
		p.parts = pattern.FindStringSubmatch(text)
	}
	p.require(p.parts != nil)
	return p
}

func (p *parser) require(isValid bool) {
	if !isValid {
		p.err = failure(ErrNotVerified, "%s is malformed", p.what)
	}
}

func (p *parser) text(name string) string {
	if p.parts == nil {
		return ""
	}
	return p.parts[p.pattern.SubexpIndex(name)]
}

func (p *parser) number(name string) int64 {
	value, err := strconv.ParseInt(p.text(name), 10, 64)
	p.require(err == nil)
	return value
}

func (p *parser) decode(text string) []byte {
	decoded, err := base64.StdEncoding.Strict().DecodeString(text)
	p.require(err == nil)
	return decoded
}

func (p *parser) hash(text string) (hash tlog.Hash) {
	copy(hash[:], p.decode(text))
	return hash
}

func (p *parser) proof() (hashes []tlog.Hash) {
	for line := range strings.FieldsSeq(p.text("proof")) {
		hashes = append(hashes, p.hash(line))
	}
	return hashes
}

// signedNote is a checkpoint with its signatures, which have not been verified.
type signedNote struct {
	text, body, origin, ledger string
	size                       int64
	root                       tlog.Hash
	signatures                 []signature
}

type signature struct {
	name string
	// The key's ID, and then the signature itself.
	data []byte
}

const keyIDSize = 4

func parseNote(text string) (*signedNote, error) {
	p := parse(checkpointPattern, text, "the checkpoint")
	n := &signedNote{
		text: text, body: p.text("body"), origin: p.text("origin"), ledger: p.text("ledger"),
		size: p.number("size"), root: p.hash(p.text("root")),
	}
	for _, found := range signaturePattern.FindAllStringSubmatch(p.text("signatures"), -1) {
		data := p.decode(found[2])
		p.require(len(data) > keyIDSize)
		n.signatures = append(n.signatures, signature{found[1], data})
	}
	p.require(n.size > 0 && len(n.signatures) <= maxSignatures)
	return n, p.err
}

// replicaKey is one replica's public key.
type replicaKey struct {
	note.Verifier
	line, origin, ledger, encoded string
	replica, replicas             int
}

func parseKey(line string) (*replicaKey, error) {
	p := parse(keyPattern, line, "a public key")
	key := &replicaKey{
		line: line, origin: p.text("origin"), ledger: p.text("ledger"), encoded: p.text("key"),
		replica: int(p.number("replica")), replicas: int(p.number("replicas")),
	}
	var err error
	key.Verifier, err = note.NewVerifier(line)
	p.require(err == nil && len(p.decode(key.encoded)) == 1+ed25519.PublicKeySize && key.replica < key.replicas && key.replicas < 256)
	return key, p.err
}
