"""Puts each router of a plant on a host of its own: a network namespace, at the end of a veth cable.

The rest of the plant runs in the caller's namespace, which is private and has no route out. It needs root.
"""
import contextlib
import json
import os
import re
import ssl
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path
from typing import Any, Callable, Iterator, Sequence

from plants import BUILD, ROOT, Plant, started

REST = "198.18.0.1"
FIRST_TCX_KERNEL = (6, 6)
WITNESS_S = 3  # to load the plant and open the rings
INSIDE = "FABRIC_IN_PRIVATE_NETWORK"
PRIVATE = ["unshare", "--net", "--mount"]


def shell(command: str) -> None:
    subprocess.run(command, shell=True, check=True, stdout=subprocess.DEVNULL)


def as_service(privileged: bool) -> list[str]:
    """A prefix that leaves a command only the capabilities that the service's drop-in gives, or none."""
    unit = (ROOT / "packaging/kernel-forwarding.conf").read_text()
    names = re.findall(r"(?m)^AmbientCapabilities=(.*)", unit)[0].split() if privileged else []
    granted = ",".join(["-all", *("+" + name.removeprefix("CAP_").lower() for name in names)])
    return ["setpriv", "--securebits=+noroot", f"--inh-caps={granted}", f"--ambient-caps={granted}"]


def obstacle() -> str:
    """Why routers here could not forward in the kernel, if there is a reason."""
    if tuple(map(int, re.findall(r"\d+", os.uname().release)[:2])) < FIRST_TCX_KERNEL:
        return "this kernel is older than 6.6"
    if os.getuid() != 0 or Path("/proc/self/uid_map").read_text().split()[2] != str(2**32 - 1):
        return "only the host's root may load a program into the kernel"
    if subprocess.run([*PRIVATE, *as_service(True), "true"], capture_output=True).returncode != 0:
        return "root lacks CAP_SYS_ADMIN, CAP_NET_ADMIN or CAP_BPF here"
    return ""


def enter_private_network() -> None:
    """Starts this script again in it, unless it is there already."""
    if INSIDE not in os.environ:
        inside = {**os.environ, INSIDE: "1", "PATH": os.environ["PATH"] + ":/usr/sbin"}
        os.execvpe("unshare", [*PRIVATE, sys.executable, "-B", *sys.argv], inside)
    shell(f"mount -t tmpfs none /run && ip link set lo up && ip address add {REST}/32 dev lo")
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")


class Host:
    """Of the router with this name. Its cable has that name at both ends."""

    def __init__(self, name: str, number: int) -> None:
        self.name, self.address, self.gateway = name, f"198.18.{number}.2", f"198.18.{number}.1"
        self.enter = ["ip", "netns", "exec", name]
        self.entry = f'{{ name = "{name}", host = "{name}", address = "{self.address}" }}'

    def __enter__(self) -> "Host":
        shell(f"ip netns add {self.name} && ip -n {self.name} link set lo up")
        self.lay_cable()
        return self

    def __exit__(self, *_: object) -> None:
        shell(f"ip link delete dev {self.name} && ip netns delete {self.name}")

    def run(self, command: str) -> None:
        subprocess.run([*self.enter, "sh", "-c", command], check=True, stdout=subprocess.DEVNULL)

    def lay_cable(self) -> None:
        cable = f"dev {self.name}"
        shell(f"ip link add name {self.name} type veth peer name {self.name} netns {self.name}")
        shell(f"ip address add {self.gateway}/24 {cable} && ip link set {cable} up")
        self.run(f"ip address add {self.address}/24 {cable} && ip link set {cable} up")
        self.run(f"ip route add default via {self.gateway}")

    def take_interrupts_on(self, cpus: list[int]) -> None:
        """Otherwise its kernel does its work for a packet on the CPU that sent it."""
        mask = sum(1 << cpu for cpu in cpus)
        words = ",".join(f"{mask >> at & 0xFFFFFFFF:x}" for at in range(max(cpus) // 32 * 32, -1, -32))
        self.run(f"echo {words} > /sys/class/net/{self.name}/queues/rx-0/rps_cpus")

    def segment_in_software(self) -> None:
        """As with network cards that have no UDP offload: each end cuts batches up, and GRO joins them."""
        settings = f"ethtool -K {self.name} tx-udp-segmentation off tso off gro on rx-udp-gro-forwarding on"
        settings += f" && tc qdisc add dev {self.name} root pfifo limit 20000"  # veth itself holds 256
        shell(settings)
        self.run(settings)

    def check_sums_in_software(self) -> None:
        """Otherwise veth neither makes nor checks any."""
        shell(f"ethtool -K {self.name} tx off rx off")
        self.run(f"ethtool -K {self.name} tx off rx off")


def write_plant(folder: Path, hosts: Sequence[Host], text: str, encrypt: bool = False) -> list[object]:
    """The text has no routers. Returns the plant's file and credentials, as arguments."""
    plant, secrets = folder / "plant.toml", folder / "secrets"
    places = f'defaults.process = {{ host = "rest", address = "{REST}" }}\n'
    places += f"defaults.link.encrypt = {json.dumps(encrypt)}\n"  # or the kernel cannot forward
    plant.write_text(f"{places}router = [{', '.join(host.entry for host in hosts)}]\n{text}")
    subprocess.run([BUILD / "fabric", "credentials", plant, secrets], check=True, capture_output=True)
    return [plant, "--credentials", secrets]


class CabledPlant:
    def __init__(self, folder: Path, parts: list[Plant]) -> None:
        self.folder = folder
        self.processes = {process["name"]: process for part in parts for process in part.processes}

    def call(self, process: str, path: str, posted: object = None) -> str:
        token = (self.folder / "secrets/admin.token").read_text().strip()
        url = self.processes[process]["url"] + path
        body = None if posted is None else json.dumps(posted).encode()
        request = urllib.request.Request(url, body, headers={"Authorization": f"Bearer {token}"})
        context = ssl.create_default_context(cafile=self.folder / "secrets/authority.pem")
        with urllib.request.urlopen(request, context=context, timeout=30) as answer:
            return str(answer.read(), "utf-8")

    def counters(self, process: str) -> dict[str, float]:
        found = re.findall(r"(?m)^fabric_(\w+?)(?:_total)?(?:\{.*\})? (\S+)", self.call(process, "/metrics"))
        return {name: float(value) for name, value in found}

    def judge(self, script: str, seconds: float, meanwhile: Callable[[], None] = lambda: None) -> Any:
        """Has the judge check every frame and take of a drill, and returns its report."""
        drill, record, report = (self.folder / name for name in ("drill.toml", "record.json", "report.json"))
        drill.write_text(f'plant = "plant.toml"\nseconds = {seconds}\nsettle_s = 1\n{script}')
        begin = int(time.time()) + WITNESS_S + 1
        witness = [BUILD / "fabric-lab", "witness", drill, "--dir", self.folder / "rest", "--operate"]
        options = ["--credentials", self.folder / "secrets", "--begin", begin, "--record", record]
        with started([*witness, *options], stdout=subprocess.DEVNULL) as watching:
            time.sleep(max(begin - time.time(), 0))
            meanwhile()
            if watching.wait() != 0:
                raise ChildProcessError("the witness failed")
        verdict = [BUILD / "fabric-lab", "verdict", drill, "--records", record, "--report", report]
        subprocess.run([*map(str, verdict), "--clocks-within-ms", "0"], stdout=subprocess.DEVNULL)
        return json.loads(report.read_text())


@contextlib.contextmanager
def playing(hosts: Sequence[Host], text: str, unprivileged: Sequence[Host] = (),
            encrypt: bool = False) -> Iterator[CabledPlant]:
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        folder = Path(name)
        plant = write_plant(folder, hosts, text, encrypt)
        up = [BUILD / "fabric", "up", *plant, "--test-signal", "--seed", 1]
        prefixes = {host.name: host.enter + as_service(host not in unprivileged) for host in hosts}
        prefixes["rest"] = []
        launchers = {}
        for host, prefix in prefixes.items():
            command = [*prefix, *up, "--kernel-forwarding", "--host", host, "--dir", folder / host]
            quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
            launchers[host] = stack.enter_context(started(command, **quiet))
        yield CabledPlant(folder, [Plant(folder / host, launcher) for host, launcher in launchers.items()])
