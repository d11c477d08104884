"""What a command says is so, behind a proxy, a frozen replica or a broken stream, and for odd arguments."""
import http.client
import json
import os
import signal
import subprocess
import tempfile
import threading
import time
import unittest
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Callable
from urllib.parse import urlsplit

from running_plant import FABRIC, PATIENCE_S, PLANT_FILE, RunningPlant

Script = Callable[[str, str, bytes], tuple[int, str]]  # from the method, target and body


def fabric(*arguments: str) -> "subprocess.CompletedProcess[str]":
    return subprocess.run([FABRIC, *arguments], capture_output=True, text=True, timeout=PATIENCE_S)


def serve(
    test: unittest.TestCase,
    script: Callable[[str, str, bytes, dict[str, str]], tuple[int, str]],
    zone: str = "UTC",
) -> str:
    class Handler(BaseHTTPRequestHandler):
        def answer(self) -> None:
            body = self.rfile.read(int(self.headers["content-length"] or 0))
            headers = {name.lower(): value for name, value in self.headers.items()}
            status, text = script(self.command, self.path, body, headers)
            self.send_response(status)
            self.send_header("fabric-confirmed", "true")
            self.send_header("fabric-time-zone", zone)
            self.end_headers()
            self.wfile.write(text.encode())

        do_GET = do_POST = answer

    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    test.addCleanup(server.shutdown)
    return f"http://127.0.0.1:{server.server_port}"


class Scripted(unittest.TestCase):
    def serve(self, script: Script) -> str:
        return serve(self, lambda method, target, body, _: script(method, target, body))

    def test_a_proxys_error_does_not_say_that_nothing_changed(self) -> None:
        for answer in [(503, "down"), (503, '{"error": "upstream"}'), (429, "slow down"), (408, "")]:
            url = self.serve(lambda *_: answer)
            taken = fabric("take", "mon1", "cam2", "--url", url, "--timeout", "1")
            self.assertEqual(taken.returncode, 5, answer)

    def test_a_delay_counts_from_the_start_and_a_read_waits_for_its_timeout(self) -> None:
        sent = []

        def late(method: str, _: str, body: bytes) -> tuple[int, str]:
            if method == "POST":
                sent.append(json.loads(body))
                return 201, '{"outcome": "accepted", "routes": []}'
            time.sleep(5)
            return 200, '{"time": "1005:0", "frame": 25125, "rate": {"numerator": 25, "denominator": 1}}'

        taken = fabric("take", "mon1", "cam2", "--in", "60", "--timeout", "50", "--url", self.serve(late))
        self.assertEqual(taken.returncode, 0, taken)
        # It started at 1000 s, or earlier by however long this machine took over it.
        self.assertIn(sent[0]["frame"], range(1057 * 25, 1060 * 25 + 1))

    def test_a_delay_is_not_shortened_by_an_answer_that_is_slow_to_be_confirmed(self) -> None:
        sent = []

        def slow(method: str, _: str, body: bytes) -> tuple[int, str]:
            if method == "POST":
                sent.append(json.loads(body))
                return 201, '{"outcome": "accepted", "routes": []}'
            asked = round(1000 + time.monotonic() - began)
            time.sleep(3)
            return 200, json.dumps({"time": f"{asked}:0", "rate": {"numerator": 25, "denominator": 1}})

        began = time.monotonic()
        taken = fabric("take", "mon1", "cam2", "--in", "60", "--timeout", "50", "--url", self.serve(slow))
        self.assertEqual(taken.returncode, 0, taken)
        self.assertGreaterEqual(sent[0]["frame"], 1059 * 25)

    def test_watch_does_not_resume_a_stream_that_broke_within_the_whole_state(self) -> None:
        row = {"name": "mon1", "status": "live", "wanted": {}, "active": {}, "protection": "both"}
        reset = "event: reset\ndata: {}\n\n"
        tick = 'id: a-1\nevent: tick\ndata: {"confirmed": true}\n\n'
        whole = f"{reset}event: destinations\ndata: {json.dumps([row])}\n\n{tick}"
        streams = iter([whole, reset])

        def events(_: str, target: str, __: bytes) -> tuple[int, str]:
            return 200, next(streams, tick if "after=" in target else whole) if "events" in target else "[]"

        watched = fabric("watch", "--for", "3", "--url", self.serve(events)).stdout
        self.assertIn("mon1  live", watched)
        self.assertNotIn("removed", watched)

    def test_watch_believes_no_removal_from_a_replica_without_a_quorum(self) -> None:
        row = {"name": "mon1", "status": "live", "wanted": {}, "active": {}, "protection": "both"}
        reset = "event: reset\ndata: {}\n\n"
        tick = 'id: a-1\nevent: tick\ndata: {{"confirmed": {}}}\n\n'
        whole = f"{reset}event: destinations\ndata: {json.dumps([row])}\n\n{tick.format('true')}"
        streams = iter([whole, reset + tick.format("false")])

        def events(_: str, target: str, __: bytes) -> tuple[int, str]:
            return 200, next(streams, whole) if "events" in target else "[]"

        watched = fabric("watch", "--for", "3", "--url", self.serve(events)).stdout
        self.assertIn("mon1  live", watched)
        self.assertNotIn("removed", watched)

    def test_watch_turns_to_replicas_that_have_replaced_those_it_began_with(self) -> None:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        row = {"name": "mon1", "status": "live", "wanted": {}, "active": {}, "protection": "both"}

        def list_replica(url: str) -> None:
            (folder / "plant.json").write_text(json.dumps({"processes": [{"role": "registry", "url": url}]}))

        def old(_: str, target: str, __: bytes) -> tuple[int, str]:
            list_replica(new)
            return (503, "gone") if "events" in target else (200, "[]")

        new = self.serve(lambda *_: (200, f"event: destinations\ndata: {json.dumps([row])}\n\n"))
        list_replica(self.serve(old))
        command = [FABRIC, "watch", "--for", "30", "--timeout", "30", "--dir", str(folder)]
        watch = self.enterContext(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        self.addCleanup(watch.terminate)
        self.assertTrue(any("mon1  live" in line for line in watch.stdout or []))

    def test_nested_braces_are_refused(self) -> None:
        with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
            print('name = "p"\nregistry = [{ name = "{a,b{1,2}}" }]', file=file, flush=True)
            self.assertIn("cannot be nested", fabric("check", file.name).stderr)

    def test_a_change_of_credentials_puts_no_log_line_among_the_answers(self) -> None:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        fabric("credentials", str(PLANT_FILE), str(folder / "keys"))
        plant = RunningPlant(options=["--credentials", str(folder / "keys")])
        self.addCleanup(plant.stop)
        access = ["--ca", f"{folder}/keys/authority.pem", "--token-file", f"{folder}/keys/viewer.token"]
        command = [FABRIC, "watch", "--json", "--for", "6", "--dir", str(plant.dir), *access]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as watch:
            assert watch.stdout
            watch.stdout.readline()
            fabric("credentials", str(PLANT_FILE), str(folder / "keys"), "--replace", "admin", "--revoke")
            time.sleep(1.5)
            for each in plant.processes.values():
                if each["url"] == plant.url:
                    os.kill(each["pid"], signal.SIGKILL)  # so that it connects anew
            for line in watch.stdout:
                json.loads(line)


class OnAPlant(unittest.TestCase):
    plant: RunningPlant

    @classmethod
    def setUpClass(cls) -> None:
        file = Path(cls.enterClassContext(tempfile.TemporaryDirectory())) / "plant.toml"
        file.write_text(PLANT_FILE.read_text().replace("tion = [", 'tion = [{ name = "Écran" },'))
        cls.plant = RunningPlant(file)
        cls.addClassCleanup(cls.plant.stop)

    def test_a_delayed_take_that_is_sent_again_gets_the_first_answer(self) -> None:
        first = self.plant.fabric("take", "mon1", "cam2", "--in", "600", "--id", "again", "--json")
        time.sleep(0.2)
        second = self.plant.fabric("take", "mon1", "cam2", "--in", "600", "--id", "again", "--json")
        self.assertEqual(second.returncode, 0)
        self.assertEqual(json.loads(second.stdout)["frame"], json.loads(first.stdout)["frame"])
        other = self.plant.fabric("take", "mon1", "cam1", "--in", "600", "--id", "again")
        self.assertEqual(other.returncode, 4)
        self.plant.fabric("cancel", "again")

    def relayed(self, method: str, target: str, body: bytes, headers: dict[str, str]) -> tuple[int, str]:
        connection = http.client.HTTPConnection(urlsplit(self.plant.url).netloc, timeout=PATIENCE_S)
        self.addCleanup(connection.close)
        connection.request(method, target, body, {k: v for k, v in headers.items() if k != "host"})
        reply = connection.getresponse()
        return reply.status, reply.read().decode()

    def test_a_take_that_a_proxy_delivers_after_the_command_has_ended_does_not_act(self) -> None:
        held = []

        def hold(method: str, target: str, body: bytes, headers: dict[str, str]) -> tuple[int, str]:
            held.append((method, target, body, headers))
            return 504, "the upstream server is slow"

        url = serve(self, hold)
        taken = fabric("take", "mon1", "cam2", "--id", "held", "--timeout", "1", "--url", url)
        self.assertEqual(taken.returncode, 5)
        time.sleep(0.6)
        self.assertEqual(self.relayed(*held[-1])[0], 503)

    def test_a_take_from_a_host_whose_clock_is_wrong_gets_a_deadline_by_the_plants(self) -> None:
        for error_s in (-3600, 3600):
            sent = []

            def skew(method: str, target: str, body: bytes, headers: dict[str, str]) -> tuple[int, str]:
                if "fabric-sent" in headers:
                    headers["fabric-sent"] = str(int(headers["fabric-sent"]) + error_s * 10**9)
                sent.append(headers)
                return self.relayed(method, target, body, headers)

            self.assertEqual(fabric("take", "mon1", "cam1", "--url", serve(self, skew)).returncode, 0)
            self.assertIn("fabric-deadline", sent[-1])

    def test_a_note_of_several_lines_is_refused_only_if_it_names_a_destination(self) -> None:
        for line, code in (("pan, tilt, zoom", 0), ("MON2, cam3", 1)):
            sheet = f'destination,source,notes\nmon1,cam2,"Wide\n{line}\nend"\n'
            done = self.plant.fabric("salvo", "-", "--dry-run", stdin=sheet)
            self.assertEqual((done.returncode, "quotation mark" in done.stderr), (code, code == 1), done)

    def test_filters_match_accented_names_in_any_case(self) -> None:
        for pattern in ["écran", "e\u0301cran", "?cran", "[é]*", "ÉCRAN"]:
            self.assertIn("Écran", self.plant.fabric("status", pattern).stdout, pattern)

    def test_the_waiting_list_has_those_that_are_due_first(self) -> None:
        for n in range(22):
            self.plant.fabric("take", "mon2", "cam2", "--in", str(100 + 10 * n), "--id", f"cue{n:02}")
        self.assertIn("cue00", self.plant.fabric("history", "--waiting").stdout)
        few = self.plant.fabric("history", "--waiting", "--limit", "3")
        self.assertIn("cue00", few.stdout)
        self.assertIn("More may be waiting", few.stderr)

    def test_empty_arguments_are_refused(self) -> None:
        for words in ["why mon1 --at", "save all --current", "history", "history --who", "saved", "export"]:
            self.assertEqual(self.plant.fabric(*words.split(), "").returncode, 2, words)
        self.assertEqual(self.plant.fabric("save", "all", "--current", "--description", "").returncode, 0)

    def test_an_unknown_id_and_a_misspelt_key_are_said(self) -> None:
        self.assertEqual(self.plant.fabric("history", "never-sent").returncode, 7)
        salvo = '{"routes": [{"destination": "mon1", "source": "cam1"}], "requier": "any"}'
        self.assertIn("requier", self.plant.fabric("save", "odd", "-", stdin=salvo).stderr)


class WithAReplicaDown(unittest.TestCase):
    def test_a_look_up_soon_passes_one_that_is_frozen(self) -> None:
        plant = RunningPlant()
        self.addCleanup(plant.stop)
        plant.fabric("take", "mon1", "cam2", "--frame", "1", "--id", "past")
        os.kill(plant.processes["reg1"]["pid"], signal.SIGSTOP)
        self.addCleanup(os.kill, plant.processes["reg1"]["pid"], signal.SIGCONT)
        self.assertEqual(plant.fabric("lookup", "past", "--timeout", "3.9").returncode, 4)
        self.assertEqual(plant.fabric("lookup", "never-sent", "--timeout", "7").returncode, 7)

    def test_unknown_ids_and_names_are_still_said_to_be(self) -> None:
        plant = RunningPlant()
        self.addCleanup(plant.stop)
        os.kill(plant.processes["reg3"]["pid"], signal.SIGKILL)
        self.assertEqual(plant.fabric("take", "mon1", "cam2", "--timeout", "30").returncode, 0)
        for command in ("lookup", "cancel", "history"):
            self.assertEqual(plant.fabric(command, "never-sent").returncode, 7, command)
        self.assertEqual(plant.fabric("save", "odd", "--current", "no-such").returncode, 1)


if __name__ == "__main__":
    unittest.main()
