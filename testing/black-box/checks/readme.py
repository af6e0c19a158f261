"""The README's two commands, in a fresh clone of this repository's HEAD. It builds and tests everything, so it runs alone."""

from harness import *

repository = os.path.abspath(f"{__file__}/../../../..")
subprocess.run(["git", "clone", "--quiet", repository, f"{HOME}/clone"], check=True)
commands = re.search(r"```sh\n(.*?)```", open(f"{HOME}/clone/README.md").read(), flags=re.S)[1].splitlines()
if len(commands) != 2:
    set_up_failed(f"the README begins with {len(commands)} commands")
for command in commands:
    plain = {
        name: value for name, value in ENV.items() if not name.startswith(("CARGO_PROFILE", "CARGO_TARGET", "MENDLOG"))
    }
    done = subprocess.run(
        command, shell=True, cwd=f"{HOME}/clone", env=plain, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )
    check("P136", command.split("#")[0].strip(), done.returncode == 0, done.stdout[-800:])
finish()
