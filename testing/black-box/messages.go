// Attachments, notes and references of 35 characters: the traffic, the rule for answers, and the mutations.

package main

import (
	"math/rand/v2"
	"slices"
	"strings"

	"blackbox/api"
)

const (
	longestAttachment = 4096
	answerBytes       = 1 << 20 // of attachments in the answer to a look-up, or in a page of a statement
	noteKind          = api.TransferKind_TRANSFER_KIND_NOTE
)

// addMessage now and then gives a transfer an attachment or a long reference, or makes it a note.
func (b *Writer) addMessage(t *api.Transfer) {
	if b.level.Load() < finalityLevel || !oneIn(16) {
		return
	}
	size := 1 + rand.IntN(200)
	if oneIn(10) {
		size = longestAttachment - rand.IntN(1+rand.IntN(longestAttachment))
		b.sent.add(t.Id) // so that long look-ups have more than an answer holds
	}
	t.Attachment = make([]byte, size)
	for i := range t.Attachment {
		t.Attachment[i] = byte(rand.Uint32())
	}
	if oneIn(8) {
		t.Reference = strings.Repeat([]string{"£", "€", "💷"}[rand.IntN(3)], 1+rand.IntN(35))
	}
	if t.Kind == api.TransferKind_TRANSFER_KIND_IMMEDIATE && oneIn(3) {
		t.Kind, t.Amount = noteKind, 0
	}
}

func hasLongReference(transfers []*api.Transfer) bool {
	return slices.ContainsFunc(transfers, func(t *api.Transfer) bool { return len(t.GetReference()) > 35 })
}

func hasAttachment(entry *api.Entry) bool { return len(entry.TransferOrNote().GetAttachment()) > 0 }

// keepAttachment checks that a note, and nothing else, is an entry's note. It keeps any attachment for later reads.
func (r *Replay) keepAttachment(entry *api.Entry) {
	if isNote := entry.GetNote() != nil; isNote != (entry.TransferOrNote().GetKind() == noteKind) || entry.OmittedAttachment != 0 {
		r.Break(Rules, "the log has a misplaced note, or leaves an attachment out: %v", entry)
	} else if isNote {
		r.Count("log: notes, "+entry.Outcome.String(), 1)
	}
	if hasAttachment(entry) {
		r.Count("log: attachments", 1)
		r.attachments[entry.Position] = entry.TransferOrNote().Attachment
	}
}

// putBackOmitted gives an answer's entries the attachments that it left out. It reports whether the answer was right
// to leave them out, and gave their sizes.
func (r *Replay) putBackOmitted(entries []*api.Entry) bool {
	given, omitted := 0, 0
	for _, entry := range entries {
		if hasAttachment(entry) {
			given += len(entry.TransferOrNote().Attachment)
			r.Count("attachments in look-ups and statements", 1)
		} else if size := int(entry.OmittedAttachment); size > 0 {
			if entry.TransferOrNote() == nil || size != len(r.attachments[entry.Position]) {
				return false
			}
			entry.TransferOrNote().Attachment, entry.OmittedAttachment = r.attachments[entry.Position], 0
			omitted = max(omitted, size)
			r.Count("attachments left out of long answers", 1)
		}
	}
	return given <= answerBytes && (omitted == 0 || given+omitted > answerBytes)
}

// These mutations need a log that has attachments.
var messageMutations = []mutation{
	{"a byte of an attachment changes", Durable, func(e *Evidence) { e.entry(hasAttachment).TransferOrNote().Attachment[0]++ }},
	{"a note is given as a transfer", Rules, func(e *Evidence) {
		entry := e.entry(func(entry *api.Entry) bool { return entry.GetNote() != nil })
		entry.Operation = &api.Entry_Transfer{Transfer: entry.GetNote()}
	}},
	{"a look-up drops an attachment", Ordered, func(e *Evidence) {
		hasOne := func(c *Call) bool {
			return c.ok() && slices.ContainsFunc(decode[api.GetTransfersResponse](c.Reply).Entries, hasAttachment)
		}
		rewrite(e.call(GetTransfers, hasOne), func(r *api.GetTransfersResponse) {
			r.Entries[slices.IndexFunc(r.Entries, hasAttachment)].TransferOrNote().Attachment = nil
		})
	}},
}

// This one also needs a record of calls as banks.
var leakedAttachment = mutation{"a feed shows the attachment of another bank's refused transfer", Ordered, func(e *Evidence) {
	isHidden := func(entry *api.Entry) bool { return !hasAttachment(entry) && hasAttachment(e.log[entry.Position-1]) }
	hides := func(c *Call) bool { return slices.ContainsFunc(decode[api.ReadLogResponse](c.Reply).Entries, isHidden) }
	rewrite(e.call(ReadFeed, hides), func(r *api.ReadLogResponse) {
		entry := r.Entries[slices.IndexFunc(r.Entries, isHidden)]
		entry.TransferOrNote().Attachment = e.log[entry.Position-1].TransferOrNote().Attachment
	})
}}
