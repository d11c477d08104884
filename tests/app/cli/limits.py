"""Large requests: valid ones get through, and nobody else's keep them out."""
import socket
import ssl
import subprocess
import tempfile
import unittest
from pathlib import Path
from urllib.parse import urlsplit

from running_plant import FABRIC, PATIENCE_S, PLANT_FILE, RunningPlant, wait_until


def plant_with(test: unittest.TestCase, names: str, more: str = "") -> RunningPlant:
    """The usual plant, and these destinations, which take only data and little of it."""
    file = Path(test.enterContext(tempfile.TemporaryDirectory())) / "plant.toml"
    light = "video = false, audio = false, rate = 1"
    text = PLANT_FILE.read_text().replace("\nsource = [", f"\nsource = [{{ name = 'slow', {light} }}, ")
    many = f"{{ name = '{names}', {light}{more} }}, "
    file.write_text(text.replace("\ndestination = [", "\ndestination = [" + many))
    plant = RunningPlant(file)
    test.addCleanup(plant.stop)
    return plant


class Uploads(unittest.TestCase):
    def test_no_room_is_kept_for_a_body_that_its_sender_may_not_send(self) -> None:
        secrets = Path(self.enterContext(tempfile.TemporaryDirectory())) / "secrets"
        subprocess.run([FABRIC, "credentials", PLANT_FILE, secrets], check=True, capture_output=True)
        plant = RunningPlant(options=["--credentials", str(secrets)])
        self.addCleanup(plant.stop)
        tls = ssl.create_default_context(cafile=secrets / "authority.pem")

        def announce(request: str, mib: int, rank: str = "") -> int:
            link = socket.create_connection(("127.0.0.1", urlsplit(plant.url).port or 0), PATIENCE_S)
            held = self.enterContext(tls.wrap_socket(link, server_hostname="127.0.0.1"))
            token = (secrets / f"{rank}.token").read_text().strip() if rank else ""
            head = f"{request} HTTP/1.1\r\nAuthorization: Bearer {token}\r\nExpect: 100-continue\r\n"
            held.sendall(f"{head}Content-Length: {mib << 20}\r\n\r\n".encode())
            return int(held.recv(1000).split()[1])

        self.assertEqual(announce("POST /api/v1/admin/restore", 64), 401)
        self.assertEqual(announce("POST /api/v1/admin/restore", 64, "operator"), 403)
        self.assertEqual(announce("GET /api/v1/salvos/large", 64, "viewer"), 403)
        self.assertEqual(announce("POST /api/v1/salvos", 1, "operator"), 100)


class Exports(unittest.TestCase):
    def test_one_that_is_larger_than_an_ordinary_body_is_put_back(self) -> None:
        """Long names make it so with few destinations."""
        plant = plant_with(self, '"' * 90 + "{1..21000}")  # each mark takes two bytes in JSON
        export = plant.fabric("export", "--timeout=50")
        self.assertEqual(export.returncode, 0, export.stderr)

        def is_accepted() -> bool:
            done = plant.fabric("salvo", "-", "--id=back", "--timeout=50", stdin=export.stdout)
            self.assertNotEqual(done.returncode, 1, done.stderr)
            return done.returncode == 0

        wait_until(is_accepted, "the export is put back")


if __name__ == "__main__":
    unittest.main()
