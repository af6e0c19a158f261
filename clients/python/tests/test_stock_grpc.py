"""A bank with only gRPC and the generated messages crashes at random points, and still learns every true outcome."""

import random
import subprocess
import sys
import unittest
from signal import SIGKILL
from time import sleep

from cluster import Cluster

from mendlog import Account, Client
from mendlog.v1 import ledger_pb2 as api

PAYMENTS = 400

# Sends each payment from the one given on, and prints what the one call said of it. It uses no look-up.
BANK = """
import sys, uuid
import grpc
from mendlog.v1 import ledger_pb2 as api

addresses, first, end = sys.argv[1].split(","), int(sys.argv[2]), int(sys.argv[3])
create = [
    grpc.insecure_channel(address).unary_unary(
        "/mendlog.v1.LedgerService/CreateTransfers",
        api.CreateTransfersRequest.SerializeToString,
        api.WriteResponse.FromString,
    )
    for address in addresses
]
print("ready", flush=True)
for start in range(first, end, 4):
    # Every third payment is from an account that has no funds yet.
    transfers = [
        api.Transfer(id=str(uuid.UUID(int=nth + 1)), debit_account=1 if nth % 3 else 3, credit_account=2, amount=nth + 1)
        for nth in range(start, min(start + 4, end))
    ]
    while True:
        create.append(create.pop(0))
        request = api.CreateTransfersRequest(client_id=str(uuid.uuid4()), request_number=1, transfers=transfers)
        try:
            answer = create[0](request, timeout=10)
        except grpc.RpcError:
            continue
        if all(it.kind == api.REPEAT_KIND_SAME for it in answer.repeats):
            break
    told = list(enumerate(answer.outcomes, answer.first_position))
    for repeat in answer.repeats:
        told[repeat.index] = repeat.first_position, repeat.first_outcome
    print("".join(f"{position} {outcome}\\n" for position, outcome in told), end="", flush=True)
"""


class StockGrpcTest(unittest.TestCase):
    def test_a_bank_that_crashes_at_any_point_learns_each_outcome_from_sending_it_again(self) -> None:
        with Cluster() as cluster, Client(cluster.addresses, deadline=60) as client:
            limits = {1: 10**9, 2: 0, 3: 0}
            client.create_accounts(Account(id=it, bank=1, currency="GBP", overdraft_limit=limits[it]) for it in limits)
            recorded: list[tuple[int, ...]] = []
            crashes = 0
            while len(recorded) < PAYMENTS:
                end = min(len(recorded) + 40, PAYMENTS)
                command = [sys.executable, "-c", BANK, ",".join(cluster.addresses), str(len(recorded)), str(end)]
                with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as bank:
                    assert bank.stdout
                    bank.stdout.readline()
                    lines = [bank.stdout.readline()]
                    sleep(random.uniform(0, 0.05))
                    bank.kill()
                    lines += bank.stdout.readlines()
                # The crash also loses the last of the answers that had arrived.
                kept = lines[: max(1, len(lines) - random.randint(1, 6))]
                recorded += [tuple(map(int, line.split())) for line in kept]
                crashes += 1
                if crashes == 3:
                    cluster.signal(SIGKILL, cluster.primary())

            sent = [entry for entry in client.read_log() if entry.HasField("transfer")]
            firsts = [entry for entry in sent if entry.outcome != api.OUTCOME_DUPLICATE_ID]
            firsts.sort(key=lambda entry: entry.transfer.amount)
            self.assertEqual(recorded, [(entry.position, entry.outcome) for entry in firsts])
            self.assertGreater(len(sent), len(firsts))
            self.assertEqual(client.accounts([2])[0].balance, sum(nth + 1 for nth in range(PAYMENTS) if nth % 3))
