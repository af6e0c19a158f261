package mendlog

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/note"

	api "mendlog.example/mendlog.git/clients/go/mendlogv1"
)

// ReceiptKeys is a list of the replicas' public keys. It verifies receipts without a cluster.
//
// The list may also have the keys of replaced replicas, for old receipts, but must be replaced after a restore. Each
// replica counts once. Its last key in the list is current, and one signer's key must be current.
type ReceiptKeys struct {
	keys []*replicaKey
	// The latest position at which each key is known to have been current, by its ID.
	positions map[uint32]uint64
}

// Checkpoint is a size of the log's Merkle tree, whose root a majority of the replicas have signed.
type Checkpoint struct {
	// Origin is the log's name, which changes when the ledger is restored.
	Origin string
	Size   uint64
	// Signers are the replicas whose signatures were verified.
	Signers []int
	// Text is what to store, and to pass as `trusted` the next time.
	Text string
}

// ParseReceiptKeys reads the text that `mendlog receipt keys` prints.
func ParseReceiptKeys(text string) (*ReceiptKeys, error) {
	list := &ReceiptKeys{positions: map[uint32]uint64{}}
	for line := range strings.Lines(strings.TrimPrefix(text, "\uFEFF")) {
		line = strings.TrimSpace(line)
		if found := positionPattern.FindStringSubmatch(line); found != nil {
			id, _ := strconv.ParseUint(found[1], 16, 32)
			if position, err := strconv.ParseUint(found[2], 10, 63); err == nil {
				list.positions[uint32(id)] = max(position, list.positions[uint32(id)])
			}
		}
		if line == "" || strings.HasPrefix(line, "#") {
			continue
		}
		key, err := parseKey(line)
		if err != nil {
			return nil, err
		}
		for _, other := range list.keys {
			if conflict := key.conflictWith(other); conflict != "" {
				return nil, failure(ErrNotVerified, "the list of keys has %s", conflict)
			}
		}
		list.keys = append(list.keys, key)
	}
	if len(list.keys) == 0 {
		return nil, failure(ErrNotVerified, "the list of keys is empty")
	}
	maps.DeleteFunc(list.positions, func(id uint32, _ uint64) bool {
		return !slices.ContainsFunc(list.keys, func(key *replicaKey) bool { return key.KeyHash() == id })
	})
	return list, nil
}

// String gives the list in the form that [ParseReceiptKeys] reads.
func (k *ReceiptKeys) String() string {
	var text strings.Builder
	for _, key := range k.keys {
		fmt.Fprintln(&text, key.line)
	}
	for _, id := range slices.Sorted(maps.Keys(k.positions)) {
		fmt.Fprintf(&text, "# key %08x was current at position %d\n", id, k.positions[id])
	}
	return text.String()
}

// WithMemberKey verifies the proof that `mendlog member replace` saved, and returns this list with the successor's key.
// An earlier member's key does not displace a later one's.
func (k *ReceiptKeys) WithMemberKey(proof string) (*ReceiptKeys, error) {
	verified, signed, err := k.verifyLeaf(proof)
	if err != nil {
		return nil, err
	}
	member := verified.Entry.GetControl().GetMemberKey()
	origin := "mendlog/" + signed.ledger
	if member.GetIncarnation() != 0 {
		origin += fmt.Sprintf("-%x", member.Incarnation)
	}
	if len(member.GetKey()) == 0 || verified.Entry.Outcome != api.Outcome_OUTCOME_ACCEPTED || origin != signed.origin {
		return nil, failure(ErrNotVerified, "the receipt is authentic, but its entry gives no member a key")
	}
	name := fmt.Sprintf("%s/replica-%d-of-%d", origin, member.Replica, k.keysOf(origin)[0].replicas)
	line, err := note.NewEd25519VerifierKey(name, member.Key)
	if err != nil {
		return nil, failure(ErrNotVerified, "a public key is malformed")
	}
	key, err := parseKey(line)
	if err != nil {
		return nil, err
	}
	if err := k.requireCurrentSigner(signed); err != nil {
		// A proof that was added long ago may be given again, when all its signers have retired. They may also have
		// forged it, so it must move no key.
		if slices.ContainsFunc(k.keys, key.equals) {
			return k, nil
		}
		return nil, err
	}
	return k.withKey(key, max(verified.Entry.Position, k.positions[key.KeyHash()]))
}

// withKey puts a new key before its seat's later keys. A listed key moves only to pass those known to be earlier.
func (k *ReceiptKeys) withKey(key *replicaKey, position uint64) (*ReceiptKeys, error) {
	listed, lastEarlier, firstLater := -1, -1, len(k.keys)
	for place, other := range k.keys {
		switch known := k.positions[other.KeyHash()]; {
		case key.equals(other):
			listed = place
		case other.Name() == key.Name() && known > position:
			firstLater = min(firstLater, place)
		case other.Name() == key.Name() && 0 < known && known < position:
			lastEarlier = place
		}
	}
	next := ReceiptKeys{slices.Clone(k.keys), maps.Clone(k.positions)}
	if listed >= 0 {
		next.keys = slices.Insert(slices.Delete(next.keys, listed, listed+1), max(listed, lastEarlier), key)
	} else {
		next.keys = slices.Insert(next.keys, firstLater, key)
	}
	next.positions[key.KeyHash()] = position
	return ParseReceiptKeys(next.String())
}

func (k *ReceiptKeys) keysOf(origin string) []*replicaKey {
	return slices.DeleteFunc(slices.Clone(k.keys), func(key *replicaKey) bool { return key.origin != origin })
}

func (k *ReceiptKeys) verifySignatures(signed *signedNote) (Checkpoint, error) {
	keys := k.keysOf(signed.origin)
	if len(keys) == 0 {
		return Checkpoint{}, failure(ErrNotVerified, "the checkpoint is from %s, and none of the keys is for that log", signed.origin)
	}
	// One dishonest replica can call itself a restored cluster of one, and would sign alone.
	if keys[0].replicas == 1 && slices.ContainsFunc(k.keys, func(key *replicaKey) bool { return key.replicas > 1 }) {
		return Checkpoint{}, failure(ErrNotVerified,
			"the checkpoint is from %s, a cluster of one, but the list has a larger cluster's keys", signed.origin)
	}
	signers := map[int]bool{}
	for _, key := range keys {
		hasSigned, err := key.hasSigned(signed)
		if err != nil {
			return Checkpoint{}, err
		} else if hasSigned {
			signers[key.replica] = true
		}
	}
	if needed := keys[0].replicas/2 + 1; len(signers) < needed {
		return Checkpoint{}, failure(ErrNotVerified, "the checkpoint needs the signatures of %d replicas, and has %d", needed, len(signers))
	}
	return Checkpoint{signed.origin, uint64(signed.size), slices.Sorted(maps.Keys(signers)), signed.text}, nil
}

func (k *ReceiptKeys) requireCurrentSigner(signed *signedNote) error {
	current := map[int]*replicaKey{}
	for _, key := range k.keysOf(signed.origin) {
		current[key.replica] = key
	}
	for _, key := range current {
		if hasSigned, err := key.hasSigned(signed); hasSigned || err != nil {
			return err
		}
	}
	return failure(ErrNotVerified, "only retired keys have signed the checkpoint; ask for a new receipt of the same entry")
}

func (key *replicaKey) equals(other *replicaKey) bool {
	return key.line == other.line
}

// conflictWith says why two keys must not be in one list, if so. Each reason would let a minority of the replicas sign.
func (key *replicaKey) conflictWith(other *replicaKey) string {
	switch {
	case key.ledger != other.ledger:
		return "keys of more than one ledger"
	case key.origin == other.origin && key.replicas != other.replicas:
		return "keys that disagree about the number of replicas"
	case key.origin == other.origin && key.replica != other.replica && key.encoded == other.encoded:
		return "the same key for two replicas"
	}
	return ""
}

// hasSigned says whether the note has a signature by this key. It fails if such a signature is wrong.
func (key *replicaKey) hasSigned(signed *signedNote) (bool, error) {
	found := false
	for _, signature := range signed.signatures {
		if signature.name == key.Name() && binary.BigEndian.Uint32(signature.data) == key.KeyHash() {
			if !key.Verify([]byte(signed.body), signature.data[keyIDSize:]) {
				return false, failure(ErrNotVerified, "the signature of %s is wrong", key.Name())
			}
			found = true
		}
	}
	return found, nil
}
