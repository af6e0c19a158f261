package main

// This file converts between the cases' JSON and the API's messages.

import (
	"cmp"
	"encoding/json"
	"regexp"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"mendlog.example/mendlog.git/clients/go/mendlog"
	api "mendlog.example/mendlog.git/clients/go/mendlogv1"
)

type object = map[string]any

// How the cases' answers differ from the API's.
var (
	renamed        = map[string]string{"note": "transfer", "debit_account": "debit", "credit_account": "credit"}
	flattened      = map[string]bool{"AccountState.account": true, "BankPosition.totals": true}
	nullIfZero     = map[string]bool{"omitted_attachment": true, "sender_bank": true, "created_at": true}
	decimalStrings = map[string]bool{"sent": true, "received": true, "net": true, "held": true, "unsettled": true}
	wordStart      = regexp.MustCompile(`(.)([A-Z])`)
)

func enumPrefix(enum protoreflect.EnumDescriptor) string {
	return strings.ToUpper(wordStart.ReplaceAllString(string(enum.Name()), "${1}_$2")) + "_"
}

func enumName(enum protoreflect.EnumDescriptor, number protoreflect.EnumNumber) string {
	return strings.ToLower(strings.TrimPrefix(string(enum.Values().ByNumber(number).Name()), enumPrefix(enum)))
}

func outcomeName(outcome api.Outcome) string {
	return enumName(outcome.Descriptor(), outcome.Number())
}

// fill sets a message's fields from an object. `names` has pairs of a key and the field that it stands for.
func fill[M proto.Message](message M, given object, names ...string) M {
	fields := message.ProtoReflect().Descriptor().Fields()
	converted := object{}
	for key, value := range given {
		for i := 0; i < len(names); i += 2 {
			if names[i] == key {
				key = names[i+1]
			}
		}
		if field := fields.ByName(protoreflect.Name(key)); field != nil && field.Enum() != nil {
			value = enumPrefix(field.Enum()) + strings.ToUpper(value.(string))
		}
		converted[key] = value
	}
	set := message.ProtoReflect().New().Interface()
	if err := protojson.Unmarshal(must(json.Marshal(converted)), set); err != nil {
		panic(err)
	}
	proto.Merge(message, set)
	return message
}

func toJSON(message proto.Message) object {
	found := object{}
	reflected := message.ProtoReflect()
	fields := reflected.Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		name := string(field.Name())
		if !reflected.Has(field) && (field.HasPresence() || nullIfZero[name] || field.Kind() == protoreflect.BytesKind) {
			continue
		}
		value := fieldToJSON(field, reflected.Get(field))
		if _, isControl := message.(*api.Control); isControl {
			value.(object)["kind"] = name
			return value.(object)
		}
		if flattened[string(reflected.Descriptor().Name())+"."+name] {
			for key, inner := range value.(object) {
				found[key] = inner
			}
		} else {
			found[cmp.Or(renamed[name], name)] = value
		}
	}
	if limits, ok := message.(*api.BankLimits); ok {
		byName := object{}
		for _, limit := range listToJSON(limits.Limits) {
			byName[limit["limit"].(string)] = limit
		}
		found["limits"] = byName
	}
	return found
}

func fieldToJSON(field protoreflect.FieldDescriptor, value protoreflect.Value) any {
	switch inner := value.Interface().(type) {
	case protoreflect.List:
		items := []any{}
		for i := range inner.Len() {
			items = append(items, fieldToJSON(field, inner.Get(i)))
		}
		return items
	case protoreflect.Message:
		return toJSON(inner.Interface())
	case protoreflect.EnumNumber:
		return enumName(field.Enum(), inner)
	case string:
		if decimalStrings[string(field.Name())] {
			return json.Number(cmp.Or(inner, "0"))
		}
	}
	return value.Interface()
}

func mapped[From, To any](items []From, convert func(From) To) []To {
	converted := make([]To, len(items))
	for i, item := range items {
		converted[i] = convert(item)
	}
	return converted
}

func listToJSON[M proto.Message](messages []M) []object {
	return mapped(messages, func(message M) object { return toJSON(message) })
}

func receiptToJSON(receipt mendlog.Receipt) object {
	return object{"position": receipt.Position, "outcome": outcomeName(receipt.Outcome), "earlier": receipt.Earlier, "moved": receipt.Moved}
}

func checkpointToJSON(checkpoint mendlog.Checkpoint) object {
	return object{"origin": checkpoint.Origin, "size": checkpoint.Size, "signers": checkpoint.Signers, "text": checkpoint.Text}
}
