"""`fabric apply`, against a plant of real processes."""
import json
import mmap
import struct
import subprocess
import tempfile
import unittest
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit
from urllib.request import urlopen

from running_plant import FABRIC, PATIENCE_S, PLANT_FILE, RunningPlant, wait_until

FIRST = PLANT_FILE.read_text()
GROWN = (
    FIRST.replace("cam{1..4}", "cam{0..4}")
    .replace('name = "hub"', 'name = "{far,hub}"')
    .replace("\nnode = [", '\nnode = [{ name = "van" }, ')
    .replace("\nlink = [", '\nlink = [{ a = "far", b = "{hub,van}" }, { a = "out", b = "hub" }, ')
    .replace("\ndestination = [", '\ndestination = [{ name = "van-mon", node = "van", route = "cam0" }, ')
    .replace("mon{1..4}", "mon{0..4}")
)


def fetch(url: str) -> Any:
    with urlopen(url, timeout=PATIENCE_S) as reply:
        return json.load(reply)


def running(pid: int) -> bool:
    return Path(f"/proc/{pid}").exists()


class WithFile(unittest.TestCase):
    def setUp(self) -> None:
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.folder = Path(folder.name)
        self.file = self.folder / "plant.toml"
        self.file.write_text(FIRST)

    def start(self, *options: str) -> None:
        self.plant = RunningPlant(self.file, options=options)
        self.addCleanup(self.plant.stop)

    def fabric(self, code: int, *arguments: str) -> str:
        run = self.plant.fabric(*arguments)
        self.assertEqual(run.returncode, code, run.stdout + run.stderr)
        return str(run.stdout + run.stderr)

    def apply(self, code: int, text: str, *options: str) -> str:
        self.file.write_text(text)
        return self.fabric(code, "apply", str(self.file), "--timeout", "30", *options)

    def listed(self) -> dict[str, Any]:
        listing = json.loads((self.plant.dir / "plant.json").read_text())
        return {each["name"]: each for each in listing["processes"]}


class Changes(WithFile):
    def receivers(self, node: str = "") -> dict[str, str]:
        path = "node/v1.3/receivers" if node else "query/v1.3/receivers?paging.limit=100"
        url = self.listed()[node]["url"] if node else self.plant.url
        return {each["label"]: each["id"] for each in fetch(f"{url}/x-nmos/{path}")}

    def head(self, ring: mmap.mmap, index: int) -> int:
        (heads,) = struct.unpack_from("Q", ring, 16)
        return int(struct.unpack_from("Q", ring, heads + 8 * index)[0])

    def test_a_plant_grows_shrinks_and_resumes(self) -> None:
        self.start()
        plant = self.plant
        with (plant.dir / "rings/out").open("rb") as file:
            ring = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
        before = self.listed()
        ids = self.receivers()
        self.assertEqual(self.receivers("out"), ids)

        self.assertIn("van-mon", self.apply(0, GROWN, "--dry-run"))
        self.assertEqual(plant.get("/api/v1/plant/edition")["edition"], 0)
        self.assertIn("runs edition 1", self.apply(0, GROWN))
        plant.wait_for("van-mon", video="cam0")
        plant.wait_for("mon0", video="cam1")
        grown = self.listed()
        self.assertEqual({name: grown[name] for name in before}, before)
        self.assertEqual(self.receivers().items() & ids.items(), ids.items())
        self.assertEqual(len(self.receivers()), len(ids) + 6)
        self.assertEqual(len(self.receivers("out")), len(ids) + 3)
        added = plant.get("/api/v1/plant/edition")["destinations"].index("mon0")
        self.assertTrue((plant.dir / f"rings/out:{added}").exists())

        shrunk = FIRST.replace("mon{1..4}", "mon{0,2,3,4}")
        self.assertIn("is in use", self.apply(4, shrunk))
        self.fabric(0, "take", "mon1", "(none)")
        self.fabric(0, "take", "van-mon", "(none)")
        self.fabric(0, "take", "mon0", "cam3")
        self.assertIn("runs edition 2", self.apply(0, shrunk))
        wait_until(lambda: not running(grown["van"]["pid"]), "the removed node has stopped")
        self.assertEqual(self.listed(), before)
        self.assertEqual(self.receivers(), self.receivers("out"))
        self.assertNotIn("mon1 video", self.receivers())
        for listing in ("admin/backup", "sources", "destinations", "nodes"):
            self.assertNotIn("(removed)", json.dumps(plant.get(f"/api/v1/{listing}")))

        backup = str(self.folder / "backup.json")
        self.fabric(0, "backup", backup)
        self.fabric(0, "take", "mon0", "cam4")
        self.fabric(0, "restore", backup, "--confirm", "--url", plant.url)
        plant.wait_for("mon0", video="cam3")
        self.assertNotIn("removed", self.fabric(0, "why", "mon0"))

        # A node that starts again, though its file is now spoilt, goes on in the ring that is mapped.
        self.file.write_text("not a plant")
        subprocess.run(["kill", str(before["out"]["pid"])], check=True)
        wait_until(lambda: not running(before["out"]["pid"]), "the node has stopped")
        written = self.head(ring, 1)
        with subprocess.Popen(before["out"]["argv"]) as node:
            try:
                wait_until(lambda: self.head(ring, 1) > written + 25, "mon2 is output again")
            finally:
                node.terminate()

        plant.up.terminate()
        plant.up.wait()
        self.assertEqual(list((plant.dir / "rings").iterdir()), [])
        self.file.write_text(FIRST)
        self.assertTrue(plant.start(urlsplit(plant.url).port or 0))
        plant.wait_for("mon0", video="cam3")
        self.assertEqual(plant.get("/api/v1/plant")["edition"], 2)

        # A file that is none of its editions starts it afresh, with the routes by name.
        plant.up.terminate()
        plant.up.wait()
        self.file.write_text(shrunk.replace("200ms", "240ms"))
        self.assertTrue(plant.start(urlsplit(plant.url).port or 0))
        plant.wait_for("mon0", video="cam3")
        self.assertEqual(plant.get("/api/v1/plant")["edition"], 0)

    def test_a_new_host_needs_only_the_new_file(self) -> None:
        hosted = 'defaults.process.host = "a"\n'
        self.file.write_text(hosted + FIRST)
        self.start("--host", "a")
        self.apply(0, hosted + GROWN.replace('{ name = "van" }', '{ name = "van", host = "b" }'), "--no-wait")
        base_port = str(urlsplit(self.plant.url).port)
        where = ["--dir", str(self.folder / "b"), "--base-port", base_port, "--host", "b"]
        with subprocess.Popen([FABRIC, "up", str(self.file), *where]) as up:
            try:
                self.plant.wait_for("van-mon", video="cam0")
            finally:
                up.terminate()


class Credentials(WithFile):
    def test_only_an_admin_changes_the_plant(self) -> None:
        keys = self.folder / "keys"
        subprocess.run([FABRIC, "credentials", str(self.file), str(keys)], check=True)
        self.start("--credentials", str(keys))

        def proof(rank: str) -> list[str]:
            return ["--token-file", str(keys / f"{rank}.token"), "--ca", str(keys / "authority.pem")]

        self.assertIn("admin token", self.apply(1, GROWN, *proof("operator")))
        elsewhere = GROWN.replace('{ name = "van" }', '{ name = "van", address = "127.0.0.9" }')
        self.assertIn("certificate is not for 127.0.0.9", self.apply(4, elsewhere, *proof("admin")))
        self.apply(0, GROWN, *proof("admin"))
        wait_until(lambda: "7 live" in self.plant.fabric("status", *proof("viewer")).stdout, "all play")
        self.assertIn("(admin)", self.fabric(0, "history", *proof("viewer")))


if __name__ == "__main__":
    unittest.main()
