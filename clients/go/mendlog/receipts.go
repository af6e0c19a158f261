package mendlog

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"strings"

	"github.com/google/uuid"
	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/proto"

	api "mendlog.example/mendlog.git/clients/go/mendlogv1"
)

// A leaf has its version, a commitment to the request, and the entry. The commitment's opening has a salt, the client
// ID, the request number and the exact outcome.
const (
	leafVersion      = 1
	leafHeaderSize   = 1 + sha256.Size
	openingSize      = 41
	commitmentPrefix = 2
)

// VerifiedReceipt is what a signed receipt proves. Check that the entry is the one that you expect.
type VerifiedReceipt struct {
	Entry      *api.Entry
	Checkpoint Checkpoint
}

// VerifyReceipt verifies that a receipt from GetReceipt proves that money moved. The receipt of a refusal, a hold or
// any other entry is refused.
func (k *ReceiptKeys) VerifyReceipt(receipt string) (*VerifiedReceipt, error) {
	verified, err := k.VerifyEntry(receipt)
	if err != nil {
		return nil, err
	}
	if payment, _ := PaymentIn(verified.Entry); payment == nil {
		return nil, failure(ErrNotVerified, "the receipt is authentic, but its entry moved no money")
	}
	return verified, nil
}

// VerifyEntry verifies the receipt of any entry, such as a refusal or a hold. Success is not proof of payment.
func (k *ReceiptKeys) VerifyEntry(receipt string) (*VerifiedReceipt, error) {
	verified, signed, err := k.verifyLeaf(receipt)
	if err == nil {
		err = k.requireCurrentSigner(signed)
	}
	if err != nil {
		return nil, err
	}
	return verified, nil
}

func (k *ReceiptKeys) verifyLeaf(receipt string) (*VerifiedReceipt, *signedNote, error) {
	p := parse(receiptPattern, receipt, "the receipt")
	extra, index, proof := p.decode(p.text("extra")), p.number("index"), p.proof()
	p.require(len(extra) > 0 && (extra[0] == 0 || extra[0] == openingSize) && len(extra) > int(extra[0]))
	if p.err != nil {
		return nil, nil, p.err
	}
	opening, leaf := extra[1:1+extra[0]], extra[1+extra[0]:]
	signed, err := parseNote(p.text("note"))
	if err != nil {
		return nil, nil, err
	}
	// The signatures are checked before the proof, which must not be given a size that no replica has signed.
	checkpoint, err := k.verifySignatures(signed)
	if err != nil {
		return nil, nil, err
	}
	isIncluded := tlog.CheckRecord(proof, signed.size, signed.root, index, tlog.RecordHash(leaf)) == nil
	if isIncluded && (len(leaf) < leafHeaderSize || leaf[0] != leafVersion) {
		return nil, nil, failure(ErrNotVerified, "the leaf is malformed")
	}
	commitment := sha256.Sum256(append([]byte{commitmentPrefix}, opening...))
	if !isIncluded || len(opening) > 0 && commitment != [sha256.Size]byte(leaf[1:]) {
		return nil, nil, failure(ErrNotVerified, "the entry is not in the log that the replicas signed")
	}
	for _, key := range k.keys {
		// Incarnations have no order, except that the first has no suffix.
		if key.origin != signed.origin && strings.Contains(key.origin, "-") {
			return nil, nil, failure(ErrNotVerified, "the list also has keys of %s, a restored log that may have given "+
				"this entry up; keep only the current keys in the list", key.origin)
		}
	}
	entry, err := decodeEntry(leaf[leafHeaderSize:], opening)
	return &VerifiedReceipt{entry, checkpoint}, signed, err
}

func decodeEntry(encoded, opening []byte) (*api.Entry, error) {
	entry := &api.Entry{}
	err := proto.Unmarshal(encoded, entry)
	if len(opening) > 0 {
		if clientID := uuid.UUID(opening[16:32]); clientID != uuid.Nil {
			entry.ClientId = clientID.String()
		}
		entry.RequestNumber, entry.Outcome = binary.BigEndian.Uint64(opening[32:]), api.Outcome(opening[40])
	}
	isKnown := err == nil &&
		api.Outcome_name[int32(entry.Outcome)] != "" &&
		api.TransferKind_name[int32(entry.GetTransfer().GetKind())] != "" &&
		(entry.Outcome == api.Outcome_OUTCOME_UNSPECIFIED) == (entry.Operation == nil) &&
		(entry.GetControl() == nil) == (entry.GetControl().GetKind() == nil)
	if !isKnown {
		return nil, failure(ErrNotVerified, "the entry is of a kind that this version does not know")
	}
	return entry, nil
}

// ConsistencyProof fetches a recent checkpoint, with the proof that it extends `trusted`, which may be empty.
// Pass both to [ReceiptKeys.VerifyConsistency].
func (c *Client) ConsistencyProof(ctx context.Context, trusted string) (string, error) {
	request := &api.GetConsistencyRequest{}
	if trusted != "" {
		old, err := parseNote(trusted)
		if err != nil {
			return "", failure(ErrInvalid, "the trusted checkpoint is malformed")
		}
		request.OldSize = uint64(old.size)
	}
	answer, err := c.Ledger.GetConsistency(ctx, request)
	return answer.GetProof(), err
}

// VerifyConsistency verifies that the checkpoint in a proof is signed and extends `trusted`, and returns it.
//
// `trusted` is the Text of a checkpoint that you verified earlier, whose signatures are not checked again. Give nil for
// your first. It is a pointer so that an empty file cannot be taken for no checkpoint.
func (k *ReceiptKeys) VerifyConsistency(trusted *string, proof string) (Checkpoint, error) {
	p := parse(consistencyPattern, proof, "the consistency proof")
	oldSize, hashes := p.number("old"), p.proof()
	if p.err != nil {
		return Checkpoint{}, p.err
	}
	signed, err := parseNote(p.text("note"))
	if err != nil {
		return Checkpoint{}, err
	}
	checkpoint, err := k.verifySignatures(signed)
	if err == nil {
		err = k.requireCurrentSigner(signed)
	}
	if err != nil {
		return Checkpoint{}, err
	}
	extends := oldSize == 0 && len(hashes) == 0
	if trusted != nil {
		old, err := parseNote(*trusted)
		if err != nil {
			return Checkpoint{}, err
		}
		extends = old.ledger == signed.ledger && old.size == oldSize &&
			tlog.CheckTree(hashes, signed.size, signed.root, old.size, old.root) == nil
	}
	if !extends {
		return Checkpoint{}, failure(ErrNotVerified, "the signed log does not extend the trusted checkpoint")
	}
	return checkpoint, nil
}
