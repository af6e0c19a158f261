package main

// This file makes the calls that need only a client.

import (
	"cmp"
	"sync"
	"time"

	"mendlog.example/mendlog.git/clients/go/mendlog"
	api "mendlog.example/mendlog.git/clients/go/mendlogv1"
)

// take removes a key from an object, and returns its value.
func take(given object, key string) any {
	value := given[key]
	delete(given, key)
	return value
}

func numberOr(value any, fallback uint64) uint64 {
	if value == nil {
		return fallback
	}
	return number(value)
}

func moment(value any) time.Time {
	if value == nil {
		return time.Time{}
	}
	return time.Unix(0, int64(number(value)))
}

func transfer(client *mendlog.Client, item any) *api.Transfer {
	given := item.(object)
	debit, credit, amount := numberOr(take(given, "debit"), 0), numberOr(take(given, "credit"), 0), take(given, "amount")
	reason, _ := take(given, "reason").(string)
	var made *api.Transfer
	switch {
	case take(given, "note") == true:
		made = mendlog.NewNote(debit, credit, nil)
	case given["post"] != nil:
		made = mendlog.NewPost(transfer(client, take(given, "post")), number(amount))
	case given["void"] != nil:
		made = mendlog.NewVoid(transfer(client, take(given, "void")), reason)
	case given["return"] != nil:
		payment := must(client.Ledger.GetReturnable(ctx, &api.GetReturnableRequest{PaymentPosition: number(take(given, "return"))}))
		payment.Original.Seal = numberOr(take(given, "seal"), payment.Original.Seal)
		payment.Original.Amount = numberOr(take(given, "original_amount"), payment.Original.Amount)
		made = mendlog.NewReturn(payment, number(amount), reason)
	case take(given, "firm") == true:
		createdAt := cmp.Or(moment(given["created_at"]), time.Now())
		made = mendlog.NewFirmHold(debit, credit, number(amount), createdAt, uint32(number(take(given, "hold_seconds"))))
	case given["hold_seconds"] != nil:
		made = mendlog.NewHold(debit, credit, number(amount), uint32(number(take(given, "hold_seconds"))))
	default:
		made = mendlog.NewTransfer(debit, credit, number(amount))
	}
	if take(given, "up_to") == true {
		made = mendlog.UpTo(made)
	}
	if take(given, "named_by_date") == true {
		made = mendlog.NamedByDate(made, take(given, "id").(string), moment(take(given, "created_at")))
	}
	return fill(made, given)
}

func account(item any) *api.Account {
	return fill(&api.Account{}, item.(object))
}

func control(item any) *api.Control {
	given := item.(object)
	made := &api.Control{}
	field := made.ProtoReflect().Descriptor().Fields().ByTextName(take(given, "kind").(string))
	fill(made.ProtoReflect().Mutable(field).Message().Interface(), given)
	return made
}

// withSender replaces the cases' `sender` with the API's fields.
func withSender(given object) object {
	switch sender := take(given, "sender"); sender {
	case "own":
		given["own_only"] = true
	case "operator":
		given["sender_bank"] = mendlog.Operator
	default:
		given["sender_bank"] = sender
	}
	return given
}

func feedRequest(given object) *api.ReadLogRequest {
	return fill(&api.ReadLogRequest{}, given, "after", "after_position", "through", "last_position")
}

func receipts(all []mendlog.Receipt, err error) any {
	return mapped(must(all, err), receiptToJSON)
}

func callLedger(client *mendlog.Client, call string, with any) any {
	given, _ := with.(object)
	toTransfer := func(item any) *api.Transfer { return transfer(client, item) }
	pay := func(made *api.Transfer) any { return receiptToJSON(must(client.Pay(ctx, made))) }
	switch call {
	case "pay":
		return pay(toTransfer(with))
	case "pay_concurrently":
		answers := make([]any, len(list(with)))
		var payers sync.WaitGroup
		for i, item := range list(with) {
			payers.Go(func() {
				answers[i] = answer(func() any { return pay(toTransfer(item)) }, func(*mendlog.UnknownError) {})
			})
		}
		payers.Wait()
		return answers
	case "post_listed":
		hold := must(client.Ledger.ListOpenHolds(ctx, &api.ListOpenHoldsRequest{Incoming: true, WithReferences: true})).Holds[0]
		return pay(mendlog.NewPost(hold, hold.Amount))
	case "submit":
		return receipts(client.Submit(ctx, mapped(list(with), toTransfer)...))
	case "create_accounts":
		return receipts(client.CreateAccounts(ctx, mapped(list(with), account)...))
	case "apply_controls":
		return receipts(client.ApplyControls(ctx, mapped(list(with), control)...))
	case "propose":
		return receipts(client.Propose(ctx, &api.ProposeRequest{
			Accounts:  mapped(list(given["accounts"]), account),
			Transfers: mapped(list(given["transfers"]), toTransfer),
			Controls:  mapped(list(given["controls"]), control),
		}))
	case "why_not_open":
		return object{"why": cmp.Or(must(client.WhyNotOpen(ctx, toTransfer(given["closing"]), number(given["position"]))), "none")}
	case "feed":
		request := feedRequest(given)
		read := object{"position": request.AfterPosition}
		var entries []*api.Entry
		for page, err := range client.Feed(ctx, request) {
			entries = append(entries, must(page, err).Entries...)
			read["position"], read["incarnation"] = page.ThroughPosition, page.Incarnation
		}
		read["entries"] = listToJSON(entries)
		return read
	}
	return read(client, call, with)
}

func read(client *mendlog.Client, call string, with any) any {
	given, _ := with.(object)
	ledger := client.Ledger
	switch call {
	case "accounts":
		return listToJSON(must(ledger.GetAccounts(ctx, &api.GetAccountsRequest{Ids: mapped(list(with), number)})).Accounts)
	case "list_accounts":
		return listToJSON(must(ledger.ListAccounts(ctx, fill(&api.ListAccountsRequest{}, given, "after", "after_account"))).Accounts)
	case "transfers":
		return toJSON(must(client.Transfers(ctx, fill(&api.GetTransfersRequest{}, withSender(given)))))
	case "holds":
		return listToJSON(must(client.Holds(ctx, mapped(list(with), number)...)))
	case "open_holds":
		request := &api.ListOpenHoldsRequest{WithReferences: true}
		if after := take(given, "after"); after != nil {
			hold := must(client.Holds(ctx, number(after)))[0]
			request.AfterDeadline, request.AfterPosition = hold.Deadline, hold.Position
		}
		return listToJSON(must(ledger.ListOpenHolds(ctx, fill(request, given))).Holds)
	case "statement":
		return toJSON(must(ledger.GetStatement(ctx, fill(&api.GetStatementRequest{}, given, "before", "before_position"))))
	case "search_log":
		return toJSON(must(ledger.SearchLog(ctx, fill(&api.SearchLogRequest{}, given))))
	case "position_at":
		return must(ledger.GetLogPosition(ctx, &api.GetLogPositionRequest{Time: number(with)})).PositionAtTime
	case "limits":
		return listToJSON(must(ledger.GetLimits(ctx, fill(&api.GetLimitsRequest{}, given))).Banks)
	case "positions":
		return toJSON(must(ledger.GetPositions(ctx, fill(&api.GetPositionsRequest{}, given))))
	case "cycle":
		return toJSON(must(ledger.GetCycle(ctx, fill(&api.GetCycleRequest{}, given))))
	case "returnable":
		return toJSON(must(ledger.GetReturnable(ctx, &api.GetReturnableRequest{PaymentPosition: number(with)})))
	case "returnable_by_id":
		return toJSON(must(client.ReturnableByID(ctx, given["id"].(string), uint32(number(given["sender"])), moment(given["date"]))))
	case "returns":
		return listToJSON(must(client.Returns(ctx, number(with))))
	case "last_kept_position":
		return must(ledger.GetIncarnation(ctx, &api.GetIncarnationRequest{Incarnation: number(with)})).LastKeptPosition
	case "signed_receipt":
		return must(ledger.GetReceipt(ctx, fill(&api.GetReceiptRequest{}, withSender(given), "id", "transfer_id"))).Receipt
	case "consistency_proof":
		trusted, _ := with.(string)
		return must(client.ConsistencyProof(ctx, trusted))
	}
	panic("there is no call " + call)
}
