"""Provides the exit statuses, HTTP requests and child processes that all harnesses use.

Importing this module makes an uncaught exception and SIGTERM exit with 2, because exit status 1 means that the bug shows.
"""
import atexit
import http.client
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterable
from types import TracebackType
from typing import Any, NoReturn, TypeVar

JsonObject = dict[str, Any]
Result = TypeVar("Result")


def report_setup_error(error_type: type[BaseException], error: BaseException, traceback: TracebackType | None) -> None:
    sys.__excepthook__(error_type, error, traceback)
    print(f"SETUP ERROR: {error!r}", flush=True)
    sys.exit(2)


sys.excepthook = report_setup_error
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
BINARY = os.path.abspath(os.environ["KALDERA_BIN"])
IS_CONTROL = "--control" in sys.argv
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
START_TIME = time.time()


def log_event(*values: object) -> None:
    print(f"[{time.time() - START_TIME:6.1f}]", *values, flush=True)


def exit_with_verdict(has_bug: bool, message: str) -> NoReturn:
    threading.excepthook = lambda _: None  # Background threads fail while the processes stop.
    print(("FAIL: " if has_bug else "PASS: ") + message, flush=True)
    sys.exit(1 if has_bug else 0)


def run_command(*arguments: object, stdin_text: str | None = None, directory: str | None = None, timeout: float | None = None) -> str:
    """Returns the standard output. Raises RuntimeError if the exit status is not 0."""
    result = subprocess.run(list(map(str, arguments)), input=stdin_text, cwd=directory, timeout=timeout, capture_output=True, text=True)
    if result.returncode:
        raise RuntimeError(f"{arguments[:6]} exited with {result.returncode}: {result.stdout[-2000:]} {result.stderr[-2000:]}")
    return result.stdout.strip()


def enter_namespaces() -> None:
    """Executes the script again in new network and mount namespaces, so that no address, firewall rule or mount of the host changes."""
    if os.environ.get("KALDERA_IN_NAMESPACE") != str(os.getpid()):
        unshare = ["unshare", "-nm" if os.geteuid() == 0 else "-rnm"]
        run_command(*unshare, "true")  # A failed unshare exits with 1, which must not become the script's exit status.
        os.environ["KALDERA_IN_NAMESPACE"] = str(os.getpid())
        os.execvp("unshare", [*unshare, sys.executable, "-B", *sys.argv])
    # The addresses in the namespace are not reachable through a proxy.
    for variable in [name for name in os.environ if name.lower().endswith("_proxy")]:
        del os.environ[variable]


def fetch_bytes(url: str, timeout: float, body: bytes | None = None, content_type: str = "application/json") -> tuple[int, bytes]:
    """Returns (status, response body). The status is 0 after a connection error or a timeout."""
    try:
        try:
            response = OPENER.open(urllib.request.Request(url, body, {"Content-Type": content_type}), timeout=timeout)
        except urllib.error.HTTPError as error:
            response = error
        return response.status, response.read()
    except (OSError, http.client.HTTPException) as error:
        return 0, json.dumps({"error": repr(error)}).encode()


def fetch_object(url: str, timeout: float) -> tuple[int, JsonObject]:
    """Returns (status, decoded response body). A body that is not JSON is under the key "text"."""
    status, content = fetch_bytes(url, timeout)
    try:
        return status, json.loads(content)
    except ValueError:
        return status, {"text": content.decode(errors="replace")}


def wait_until(predicate: Callable[[], Result], timeout: float, interval: float = 0.05) -> Result | None:
    """Returns the first true result of predicate, or None after timeout seconds."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(interval)
    return None


def find_free_ports(port_count: int) -> int:
    """Returns the first of port_count consecutive free ports below the ephemeral range."""
    for base_port in range(15000 + os.getpid() % 200 * 50, 30000, 50):
        try:
            for port in range(base_port, base_port + port_count):
                socket.create_server(("127.0.0.1", port)).close()
            return base_port
        except OSError:
            continue
    raise RuntimeError(f"no {port_count} consecutive ports are free from 15000 to 29999")


class Workspace:
    """A temporary directory and the named processes that run in it. Both are removed when the script exits."""

    cli_timeout: float | None = 120

    def __init__(self) -> None:
        self.directory = tempfile.mkdtemp(prefix="kaldera-")
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        atexit.register(self.remove_all)

    def remove_all(self) -> None:
        for name in list(self.processes):
            self.stop_process(name)
        shutil.rmtree(self.directory, ignore_errors=True)

    def join_path(self, *names: str) -> str:
        return os.path.join(self.directory, *names)

    def write_file(self, name: str, text: str) -> None:
        with open(self.join_path(name), "w") as file:
            file.write(text)

    def read_json(self, name: str) -> JsonObject:
        with open(self.join_path(name)) as file:
            return json.load(file)

    def start_command(self, name: str, *arguments: object, environment: dict[str, str] | None = None) -> subprocess.Popen[bytes]:
        """Appends the process's output to name.log. environment holds additional variables."""
        with open(self.join_path(f"{name}.log"), "a") as log:
            self.processes[name] = subprocess.Popen(list(map(str, arguments)), cwd=self.directory, stdout=log, stderr=log,
                                                    env={**os.environ, **(environment or {})})
        return self.processes[name]

    def stop_process(self, name: str, signal_number: int = signal.SIGKILL) -> None:
        self.processes[name].send_signal(signal_number)
        self.processes[name].wait()

    def run_cli(self, *arguments: object) -> str:
        return run_command(BINARY, *arguments, directory=self.directory, timeout=self.cli_timeout)

    def run_cli_unchecked(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        return subprocess.run([BINARY, *map(str, arguments)], cwd=self.directory, capture_output=True, text=True, timeout=self.cli_timeout)

    def create_key(self, file_name: str) -> str:
        """Returns the new key's address."""
        self.run_cli("key", "new", "--key", file_name)
        return self.run_cli("key", "show", "--key", file_name, "--address")

    def create_operator(self, index: int, custody_address: str, api_url: str, peer_port: int, ledger_urls: Iterable[str]) -> None:
        """Creates owner{index}.key, the directory node{index} and a genesis entry with a bond of 5,000 KAL."""
        owner = self.create_key(f"owner{index}.key")
        self.run_cli("node", "init", "--dir", f"node{index}", "--api-listen", api_url.removeprefix("http://"),
                     "--peer-listen", f"127.0.0.1:{peer_port}", *[f"--ledger={url}" for url in ledger_urls])
        self.run_cli("operator", "key-proof", "--dir", f"node{index}", "--owner", owner, "--output", f"proof{index}.json")
        self.run_cli("genesis", "entry", "--key", f"owner{index}.key", "--proof", f"proof{index}.json",
                     "--custody", custody_address, "--bond", 5000, "--output", f"entry{index}.json")

    def assemble_genesis(self, node_count: int, allocation_rows: Iterable[str], funding_key_file: str, ledger_url: str,
                         parameters: Iterable[str] = ()) -> None:
        """Follows create_operator and copies genesis.json to each node. A row of allocation_rows is "address,KAL,ORE,ASH"."""
        self.write_file("tokens.csv", "".join(f"{row}\n" for row in ["address,KAL,ORE,ASH", *allocation_rows]))
        self.run_cli("genesis", "assemble", *[f"entry{index}.json" for index in range(node_count)], "--allocations", "tokens.csv",
                     *[f"--parameter={value}" for value in [f"signers_min={node_count}", *parameters]],
                     "--custody-key", "custody.key", "--funding-key", funding_key_file, "--ledger", ledger_url)
        for index in range(node_count):
            shutil.copy(self.join_path("genesis.json"), self.join_path(f"node{index}"))
