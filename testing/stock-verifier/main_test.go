package main

import (
	"bufio"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/note"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// refusesEveryChangedByte changes each of the first length bytes of text in turn, in two ways.
func refusesEveryChangedByte(t *testing.T, keys, trusted, text string, length int) {
	t.Helper()
	for at := 0; at < length; at++ {
		for _, bit := range []byte{0x01, 0x20} {
			changed := []byte(text)
			changed[at] ^= bit
			if _, err := verify(keys, trusted, string(changed)); err == nil {
				t.Fatalf("verified with byte %d changed:\n%s", at, changed)
			}
		}
	}
}

func TestTheSharedVectors(t *testing.T) {
	var file struct {
		Keys    string
		Vectors []struct {
			Name, Keys, Receipt, Proof, Trusted, Refused string
			Signed                                       bool
			EveryByte                                    bool     `json:"every_byte"`
			MemberKeys                                   []string `json:"member_keys"`
		}
	}
	must(t, json.Unmarshal([]byte(read("../../clients/conformance/receipts.json")), &file))
	if len(file.Vectors) == 0 {
		t.Fatal("there are no vectors")
	}
	for _, v := range file.Vectors {
		if v.Signed || v.MemberKeys != nil {
			// Such a vector turns on the contents of a leaf, which this program does not decode.
			continue
		}
		if v.Keys == "" {
			v.Keys = file.Keys
		}
		text := v.Receipt + v.Proof
		if _, err := verify(v.Keys, v.Trusted, text); (err != nil) != (v.Refused != "") {
			t.Errorf("%s: the error is %v, and the expected refusal is %q", v.Name, err, v.Refused)
		}
		if v.EveryByte {
			refusesEveryChangedByte(t, v.Keys, v.Trusted, text, len(text))
		}
	}
}

func TestAListWithAMalformedNameIsRefused(t *testing.T) {
	const ledger = "mendlog/01cff82c43a071dd"
	for name, isSound := range map[string]bool{
		"/replica-0-of-6":    true,
		"-1f/replica-5-of-6": true,
		"/replica-00-of-6":   false,
		"/replica-0-of-06":   false,
		"/replica-6-of-6":    false,
		"/replica-0-of-256":  false,
		"-0/replica-0-of-6":  false,
		"x/replica-0-of-6":   false,
	} {
		_, line, err := note.GenerateKey(rand.Reader, ledger+name)
		must(t, err)
		if _, err := parseKeys(line); (err == nil) != isSound {
			t.Errorf("%s: the error is %v", name, err)
		}
	}
}

// cluster is a running `mendlog dev` of six replicas, from the binary that MENDLOG names.
type cluster struct {
	t         *testing.T
	process   *exec.Cmd
	addresses []string
	started   time.Time
}

func startCluster(t *testing.T, data string, port int) *cluster {
	// This loopback address belongs to this process, so no other test can take its ports.
	pid := os.Getpid()
	host := fmt.Sprintf("127.%d.%d.%d", 64+pid>>16, pid>>8&255, pid&255)
	c := &cluster{t: t, started: time.Now()}
	for replica := 0; replica < 6; replica++ {
		c.addresses = append(c.addresses, fmt.Sprintf("%s:%d", host, port+replica))
	}
	c.process = exec.Command(os.Getenv("MENDLOG"), "dev", "--no-archive", "--data", data, "--listen", c.addresses[0])
	c.process.Stderr = os.Stderr
	stdout, err := c.process.StdoutPipe()
	must(t, err)
	must(t, c.process.Start())
	t.Cleanup(c.stop)
	if !bufio.NewScanner(stdout).Scan() {
		t.Fatal("the cluster did not start")
	}
	return c
}

func (c *cluster) stop() {
	if c.process.Process.Signal(os.Interrupt) == nil {
		c.process.Wait()
	}
}

func (c *cluster) try(args ...string) (string, error) {
	command := exec.Command(os.Getenv("MENDLOG"), args...)
	command.Env = []string{"MENDLOG_ADDRESSES=" + strings.Join(c.addresses, ","), "MENDLOG_DEADLINE=60s"}
	output, err := command.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("mendlog %s: %w\n%s", strings.Join(args, " "), err, output)
	}
	return string(output), err
}

func (c *cluster) run(args ...string) string {
	c.t.Helper()
	output, err := c.try(args...)
	must(c.t, err)
	return output
}

// decodeAnswer decodes a command's JSON, which may follow its reports of progress.
func decodeAnswer(output string, into any) error {
	_, rest, _ := strings.Cut(output, "{")
	return json.NewDecoder(strings.NewReader("{" + rest)).Decode(into)
}

// keys waits until every replica has made its key, and returns the list.
func (c *cluster) keys() string {
	for giveUp := time.Now().Add(time.Minute); time.Now().Before(giveUp); time.Sleep(50 * time.Millisecond) {
		if keys, err := c.try("receipt", "keys"); err == nil {
			return keys
		}
	}
	return c.run("receipt", "keys")
}

// pay makes a payment, and returns its position.
func (c *cluster) pay(amount int) string {
	var paid struct{ Position int }
	must(c.t, json.Unmarshal([]byte(c.run("pay", "--from", "1", "--to", "2", "--amount", strconv.Itoa(amount), "--json")), &paid))
	return strconv.Itoa(paid.Position)
}

// post calls the API in JSON, and returns one field of the answer. Unlike the command line, it verifies nothing.
func (c *cluster) post(method, body, field string) string {
	response, err := http.Post("http://"+c.addresses[0]+"/mendlog.v1.LedgerService/"+method, "application/json", strings.NewReader(body))
	must(c.t, err)
	defer response.Body.Close()
	var answer map[string]string
	must(c.t, json.NewDecoder(response.Body).Decode(&answer))
	if answer["code"] == "unavailable" && time.Since(c.started) < 5*time.Minute {
		return c.post(method, body, field)
	}
	if answer[field] == "" {
		c.t.Fatalf("%s answered %v", method, answer)
	}
	return answer[field]
}

func TestARealCluster(t *testing.T) {
	if os.Getenv("MENDLOG") == "" {
		t.Fatal("run this with `make stock-verifier`")
	}
	home := t.TempDir()
	c := startCluster(t, filepath.Join(home, "first"), 10000)
	c.run("account", "create", "1", "2", "--bank", "1", "--currency", "GBP", "--overdraft-limit", "1000")
	kept := c.pay(1)
	keys := c.keys()
	verified := func(trusted, text string) *checkpoint {
		t.Helper()
		found, err := verify(keys, trusted, text)
		must(t, err)
		return found
	}
	keysBeforeTheRestore := keys
	proofFrom := func(trusted string) string {
		old, err := verify(keysBeforeTheRestore, "", trusted)
		must(t, err)
		return c.post("GetConsistency", fmt.Sprintf(`{"oldSize": %d}`, old.tree.N), "proof")
	}

	receipt := c.run("receipt", "get", "--position", kept, "--with-request")
	if signers := verified("", receipt).signers; signers < 4 {
		t.Fatalf("the receipt has %d signatures", signers)
	}
	contents, signatures, _ := strings.Cut(receipt, "— ")
	lines := strings.SplitAfter("— "+signatures, "\n")
	refusesEveryChangedByte(t, keys, "", receipt, len(contents))
	withFour := contents + strings.Join(lines[:4], "")
	verified("", withFour)
	refusesEveryChangedByte(t, keys, "", withFour, len(withFour))
	if _, err := verify(keys, "", contents+strings.Join(lines[:3], "")); err == nil {
		t.Fatal("verified with three signatures")
	}

	lost := c.run("receipt", "get", "--position", c.pay(2))
	verified(receipt, proofFrom(receipt))

	// Fork the log, by restoring it to the first payment and then paying other amounts.
	c.stop()
	restore := []string{"restore", "--json", "--to-position", kept}
	for _, flag := range [][2]string{{"--salvage", "first"}, {"--data", "second"}} {
		restore = append(restore, flag[0])
		for replica := range c.addresses {
			restore = append(restore, filepath.Join(home, flag[1], "replica-"+strconv.Itoa(replica)))
		}
	}
	var plan struct{ Token string }
	must(t, decodeAnswer(c.run(restore...), &plan))
	c.run(append(restore, "--confirm", plan.Token, "--gone", "0,1,2,3,4,5")...)
	must(t, os.WriteFile(filepath.Join(home, "second", "replicas"), []byte("6\n"), 0o600))
	c = startCluster(t, filepath.Join(home, "second"), 11000)
	var opened struct{ Incarnation json.Number }
	must(t, decodeAnswer(c.run("open", "--json"), &opened))
	c.run("limits", "set", "--reconciled", opened.Incarnation.String(), "--marked-since", "0")
	for amount := 3; amount < 8; amount++ {
		c.pay(amount)
	}
	keys += c.keys()
	verified(receipt, proofFrom(receipt))
	forked := proofFrom(lost)
	if found, err := verify(keys, lost, forked); err == nil || found == nil {
		t.Fatalf("the fork was not refused for its proof: %v\n%s", err, forked)
	}
}
