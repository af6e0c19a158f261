"""Installs the Go client from a git URL as its README says, and runs its example on six replicas, before and after a restore."""

import json
import os
import re
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

from cluster import Cluster

HERE = Path(__file__).parent


def install_example(home):
    repository, program = home / "repository", home / "program"
    shutil.copytree(HERE, repository / "clients/go")
    shutil.copytree(HERE / "example", program)
    env = os.environ | {"GIT_CONFIG_GLOBAL": str(home / "gitconfig"), "REPOSITORY_URL": repository.as_uri()}

    def shell(directory, *lines):
        subprocess.run(["sh", "-ec", "\n".join(lines)], cwd=directory, env=env, check=True)

    shell(repository, "git init -qb main", "git add .", "git -c user.name=test -c user.email=test@test.invalid commit -qm client")
    readme = re.findall(r"^    (.*)", (HERE / "README.md").read_text(), re.MULTILINE)
    shell(program, "go mod init bank.example/program", *readme, "go build -o example .")
    return program / "example"


def run_example(example, cluster, *cursor):
    own = cluster.tls("bank-1")
    return subprocess.check_output([example, ",".join(cluster.addresses), own.ca, own.cert, own.key, *cursor], text=True)


def operate(cluster, line):
    ran = cluster.command("operator", *line.split(), "--deadline=60s")
    assert ran.returncode == 0, ran.stderr
    return ran.stdout


class InstallTest(unittest.TestCase):
    def test_the_example_pays_and_takes_its_feed_back_after_a_restore(self):
        with tempfile.TemporaryDirectory() as home:
            example = install_example(Path(home))
            with Cluster(tls=True) as old:
                operate(old, "account create 1 --bank 1 --currency GBP --overdraft-limit 10000")
                operate(old, "account create 2 --bank 2 --currency GBP")
                first = re.fullmatch(r"paid at (\d+)\npayment of 2500 at \1\ncursor (\d+) 0\n", run_example(example, old))
                second = re.fullmatch(r"paid at (\d+)\npayment of 2500 at \1\ncursor (\d+) 0\n", run_example(example, old, first[2], "0"))
                for process in old.processes:
                    process.kill()
                    process.wait()

                flags = ["--to-position", first[1], "--salvage", *old.directories()]
                with Cluster(tls=True, restore=flags, machines_of=old) as new:
                    new.primary()
                    new.await_caught_up()
                    incarnation = json.loads(operate(new, "open --json"))["incarnation"]
                    operate(new, f"limits set --reconciled {incarnation} --marked-since 0")
                    self.assertRegex(
                        run_example(example, new, second[2], "0"),
                        rf"\Apaid at (\d+)\nundo what follows {first[1]}\npayment of 2500 at \1\ncursor \d+ [1-9]\d*\n\Z",
                    )
