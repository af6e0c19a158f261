// This program pays from account 1 to account 2, and then reads the feed from a cursor, going back after a restore.
//
// Usage: example ADDRESSES CA CERT KEY [POSITION INCARNATION]
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"mendlog.example/mendlog.git/clients/go/mendlog"
	api "mendlog.example/mendlog.git/clients/go/mendlogv1"
)

func main() {
	if len(os.Args) != 5 && len(os.Args) != 7 {
		log.Fatal("usage: example ADDRESSES CA CERT KEY [POSITION INCARNATION]")
	}
	cursor := &api.ReadLogRequest{}
	if len(os.Args) == 7 {
		_, err := fmt.Sscan(os.Args[5]+" "+os.Args[6], &cursor.AfterPosition, &cursor.Incarnation)
		check(err)
	}
	security, err := mendlog.LoadTLS(os.Args[2], os.Args[3], os.Args[4])
	check(err)
	client, err := mendlog.NewClient(mendlog.Config{Addresses: strings.Split(os.Args[1], ","), TLS: security})
	check(err)
	defer client.Close()

	ctx := context.Background()
	check(pay(ctx, client))
	check(read(ctx, client, cursor))
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func pay(ctx context.Context, client *mendlog.Client) error {
	// A bank would store the transfer here. After a crash it sends the same one again, and gets its first outcome.
	transfer := mendlog.NewTransfer(1, 2, 2500)
	receipts, err := client.Submit(ctx, transfer)
	// It may have run. Resolve keeps that doubt until it has an answer, but a new call could say "never sent".
	for unknown := new(mendlog.UnknownError); errors.As(err, &unknown); {
		log.Print(err)
		time.Sleep(time.Second)
		receipts, err = client.Resolve(ctx, unknown)
	}
	if err != nil {
		return err
	}
	if !receipts[0].Accepted() {
		fmt.Println("not paid:", receipts[0].Outcome)
		return nil
	}
	fmt.Println("paid at", receipts[0].Position)
	return nil
}

// read prints each payment after the cursor. With Follow in the cursor, it would wait for more.
func read(ctx context.Context, client *mendlog.Client, cursor *api.ReadLogRequest) error {
	for page, err := range client.Feed(ctx, cursor) {
		if errors.Is(err, mendlog.ErrStaleCursor) {
			return goBack(ctx, client, cursor, err)
		} else if err != nil {
			return err
		}
		for _, entry := range page.Entries {
			if payment, err := mendlog.PaymentIn(entry); err != nil {
				return err
			} else if payment != nil {
				fmt.Println("payment of", payment.Amount, "at", entry.Position)
			}
		}
		// A bank would store these in the same transaction as its credits.
		cursor.AfterPosition, cursor.Incarnation = page.ThroughPosition, page.Incarnation
	}
	fmt.Println("cursor", cursor.AfterPosition, cursor.Incarnation)
	return nil
}

// goBack reads on from the last position that a restore kept.
func goBack(ctx context.Context, client *mendlog.Client, cursor *api.ReadLogRequest, stale error) error {
	kept, err := client.Ledger.GetIncarnation(ctx, &api.GetIncarnationRequest{Incarnation: cursor.Incarnation})
	if err != nil {
		return err
	}
	if kept.LastKeptPosition == nil || kept.Incarnation == cursor.Incarnation {
		return stale // No known restore explains it, so a person must reconcile.
	}
	fmt.Println("undo what follows", *kept.LastKeptPosition)
	cursor.AfterPosition, cursor.Incarnation = *kept.LastKeptPosition, kept.Incarnation
	return read(ctx, client, cursor)
}
