// Verification of receipts and consistency proofs with Go's stock packages for transparency logs, and the checks of
// them that do not need the log.

package main

import (
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"blackbox/api"
)

var (
	receiptText     = regexp.MustCompile(`^c2sp\.org/tlog-proof@v1\nextra (\S+)\nindex (\d+)\n((?:\S+\n)*)$`)
	consistencyText = regexp.MustCompile(`^old (\d+)\n((?:\S+\n)*)$`)
)

// A Checkpoint is a tree that a majority of the replicas have signed.
type Checkpoint struct {
	origin string
	tlog.Tree
}

// A Receipt is the contents of a receipt whose proof and signatures are valid.
type Receipt struct {
	Checkpoint
	index         int64
	opening, leaf []byte
}

// A Consistency is a signed checkpoint, with an unverified proof that it extends the tree of size oldSize.
type Consistency struct {
	Checkpoint
	oldSize int64
	proof   tlog.TreeProof
}

// A Keyring has the public keys that the replicas' statuses have shown.
type Keyring struct {
	keys   map[string]note.Verifier // by the key's text
	needed int
	opened map[string]Checkpoint // by the text of the signed note, because many receipts share one
}

func NewKeyring(replicas int) *Keyring {
	return &Keyring{keys: map[string]note.Verifier{}, needed: replicas/2 + 1, opened: map[string]Checkpoint{}}
}

// Add adds the key in a status, if it has one. The key must be named after that replica.
func (k *Keyring) Add(status *api.GetStatusResponse) error {
	if status.ReceiptKey == "" || k.keys[status.ReceiptKey] != nil {
		return nil
	}
	key, err := note.NewVerifier(status.ReceiptKey)
	if err != nil {
		return err
	}
	if name := fmt.Sprintf("mendlog/%s/replica-%d-of-%d", status.Founding, status.Replica, status.Replicas); key.Name() != name {
		return fmt.Errorf("the key %s should be named %s", key.Name(), name)
	}
	k.keys[status.ReceiptKey] = key
	return nil
}

// open verifies a signed checkpoint. A replica that has had several keys counts once.
func (k *Keyring) open(text string) (Checkpoint, error) {
	checkpoint, isKnown := k.opened[text]
	if isKnown {
		return checkpoint, nil
	}
	signed, err := note.Open([]byte(text), note.VerifierList(slices.Collect(maps.Values(k.keys))...))
	if err != nil {
		return checkpoint, err
	}
	var root string
	if _, err := fmt.Sscanf(signed.Text, "%s\n%d\n%s\n", &checkpoint.origin, &checkpoint.N, &root); err != nil {
		return checkpoint, err
	}
	if checkpoint.Hash, err = tlog.ParseHash(root); err != nil {
		return checkpoint, err
	}
	signers := map[string]bool{}
	for _, signature := range signed.Sigs {
		if strings.HasPrefix(signature.Name, checkpoint.origin+"/replica-") {
			signers[signature.Name] = true
		}
	}
	if len(signers) < k.needed {
		return checkpoint, fmt.Errorf("only %d replicas have signed the checkpoint", len(signers))
	}
	k.opened[text] = checkpoint
	return checkpoint, nil
}

// parse splits a receipt or a consistency proof into the fields before its hashes, the hashes, and the checkpoint.
func (k *Keyring) parse(form *regexp.Regexp, text string) (fields []string, hashes []tlog.Hash, checkpoint Checkpoint, err error) {
	head, signed, _ := strings.Cut(text, "\n\n")
	if fields = form.FindStringSubmatch(head + "\n"); fields == nil {
		return nil, nil, checkpoint, errors.New("the text is malformed")
	}
	for line := range strings.FieldsSeq(fields[len(fields)-1]) {
		hash, err := tlog.ParseHash(line)
		if err != nil {
			return nil, nil, checkpoint, err
		}
		hashes = append(hashes, hash)
	}
	checkpoint, err = k.open(signed)
	return fields[1:], hashes, checkpoint, err
}

// Receipt verifies a receipt's signatures and its inclusion proof.
func (k *Keyring) Receipt(text string) (Receipt, error) {
	fields, proof, checkpoint, err := k.parse(receiptText, text)
	if err != nil {
		return Receipt{}, err
	}
	extra, err := base64.StdEncoding.DecodeString(fields[0])
	if err != nil || len(extra) <= int(extra[0]) {
		return Receipt{}, errors.New("the extra line is malformed")
	}
	leafStart := 1 + int(extra[0])
	receipt := Receipt{Checkpoint: checkpoint, opening: extra[1:leafStart], leaf: extra[leafStart:]}
	if receipt.index, err = strconv.ParseInt(fields[1], 10, 64); err != nil {
		return Receipt{}, err
	}
	return receipt, tlog.CheckRecord(proof, checkpoint.N, checkpoint.Hash, receipt.index, tlog.RecordHash(receipt.leaf))
}

// Consistency verifies the signatures of a consistency proof.
func (k *Keyring) Consistency(text string) (Consistency, error) {
	fields, proof, checkpoint, err := k.parse(consistencyText, text)
	if err != nil {
		return Consistency{}, err
	}
	oldSize, err := strconv.ParseInt(fields[0], 10, 64)
	return Consistency{checkpoint, oldSize, proof}, err
}

// Extends verifies that the proof leads from an older tree to its own checkpoint.
func (c Consistency) Extends(old tlog.Tree) error {
	if c.oldSize != old.N {
		return fmt.Errorf("the proof starts at size %d, and not at %d", c.oldSize, old.N)
	}
	return tlog.CheckTree(c.proof, c.N, c.Hash, old.N, old.Hash)
}

// Signed has all the signed data in a record that verified.
type Signed struct {
	*Keyring
	first    uint64 // the first position that has a receipt, or 0 if none has
	receipts map[*Call]Receipt
	trees    map[int64]tlog.Tree // by size
}

// checkSignatures verifies every receipt and consistency proof, and checks that no size of tree has two roots. It also
// returns the sizes whose trees have been proved to be the start of a larger tree.
func checkSignatures(h *History, v *Verdict) (signed *Signed, extended map[int64]bool) {
	s := &Signed{Keyring: NewKeyring(h.seats()), receipts: map[*Call]Receipt{}, trees: map[int64]tlog.Tree{}}
	s.learnKeys(h, v)
	proofs := map[*Call]Consistency{}
	for _, call := range h.calls {
		var checkpoint Checkpoint
		var err error
		switch {
		case call.Method == GetReceipt && call.ok():
			var receipt Receipt
			if receipt, err = s.Receipt(decode[api.GetReceiptResponse](call.Reply).Receipt); err == nil {
				s.receipts[call], checkpoint = receipt, receipt.Checkpoint
			}
		case call.Method == GetConsistency && call.ok():
			var proof Consistency
			if proof, err = s.Consistency(decode[api.GetConsistencyResponse](call.Reply).Proof); err == nil {
				proofs[call], checkpoint = proof, proof.Checkpoint
			}
		default:
			continue
		}
		if err != nil {
			v.Break(Receipts, "%v does not verify: %v", call, err)
		} else if other, isKnown := s.trees[checkpoint.N]; isKnown && other != checkpoint.Tree {
			v.Break(Receipts, "%v has a second root for the tree of size %d", call, checkpoint.N)
		} else {
			s.trees[checkpoint.N] = checkpoint.Tree
		}
	}
	extended = map[int64]bool{}
	for call, proof := range proofs {
		oldSize := int64(decode[api.GetConsistencyRequest](call.Request).OldSize)
		if oldSize == 0 {
			continue
		}
		v.Count("receipts: consistency proofs verified", 1)
		if err := proof.Extends(s.trees[oldSize]); err != nil {
			v.Break(Receipts, "%v does not extend the signed tree of size %d: %v", call, oldSize, err)
		} else if proof.N > oldSize {
			extended[oldSize] = true
		}
	}
	v.Count("receipts: keys seen", len(s.keys))
	v.Count("receipts: signed trees seen", len(s.trees))
	return s, extended
}

// learnKeys reads the keys, and the first position that has a receipt, from the statuses.
func (s *Signed) learnKeys(h *History, v *Verdict) {
	for _, status := range h.statuses {
		if err := s.Add(status.GetStatusResponse); err != nil {
			v.Break(Receipts, "%v: %v", status.Call, err)
		}
		if first := status.FirstReceiptPosition; s.first == 0 {
			s.first = first
		} else if first != 0 && first != s.first {
			v.Break(Receipts, "%v says that receipts begin at %d, and another status said %d", status.Call, first, s.first)
		}
	}
}

// checkOneHistory checks that every signed tree but the largest was proved to be the start of a larger one. All the
// trees are then prefixes of the largest, so no two of them are inconsistent.
func (s *Signed) checkOneHistory(extended map[int64]bool, v *Verdict) {
	sizes := slices.Sorted(maps.Keys(s.trees))
	if len(sizes) == 0 && s.first != 0 {
		v.Break(Receipts, "receipts begin at %d, but no signed tree was ever served", s.first)
	}
	for _, size := range sizes[:max(0, len(sizes)-1)] {
		if !extended[size] {
			v.Break(Receipts, "nothing proves that the signed tree of size %d is the start of a later one", size)
		}
	}
}
