"""No command destroys a file that it did not create, or hides a failed write."""

import os
import resource
import signal
import socket
import subprocess
import time

import pytest

SCENARIO = 'duration_s = 2\ntracks = "tracks.csv"\nroster = "roster.csv"\ncommand_post = 0\n'
INPUTS = {
    "input.toml": SCENARIO,
    "tracks.csv": "time_s,radio,east_m,north_m,aboard\n0,0,0.0,0,0\n0,1,500.0,0,0\n",
    "roster.csv": "radio,name,phone\n0,Ana,555-0100\n1,Bo,555-0101\n",
}
GPX = "<gpx><trk><trkseg>" + "".join(
    f'<trkpt lat="39.5" lon="-121"><time>2024-01-01T00:0{minute}:00Z</time></trkpt>'
    for minute in range(3)) + "</trkseg></trk></gpx>"
FILE_OUTPUTS = [
    "simulate input.toml --html", "simulate input.toml --report", "compare input.toml --report",
    "sweep input.toml --vary=seed=1 --output",
]


@pytest.fixture
def run_command(tmp_path):
    for name, text in INPUTS.items():
        (tmp_path / name).write_text(text)

    def run(arguments, max_file_bytes=None, stdout=subprocess.PIPE):
        def limit_file_size():
            signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
            resource.setrlimit(resource.RLIMIT_FSIZE, (max_file_bytes, max_file_bytes))

        return subprocess.run(
            [os.environ["RIDGELINE"], *arguments.split()], cwd=tmp_path, stdout=stdout,
            stderr=subprocess.PIPE, text=True, timeout=120,
            preexec_fn=limit_file_size if max_file_bytes else None)

    return run


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


@pytest.mark.parametrize("arguments", [
    "generate input.toml --output=. --force",
    "generate input.toml --output=link --force",
    "generate input.toml --output=new/.. --force",
    "plan input.toml --output=. --force --seed-count=0",
    "import walk/tracks.csv --output=walk --force",
    "cluster input.toml --work-directory=.",
    "cluster input.toml --work-directory=walk --report=walk/incident.key",
])
def test_input_is_never_replaced(run_command, tmp_path, arguments):
    (tmp_path / "walk").mkdir()
    (tmp_path / "walk/tracks.csv").write_text(GPX)
    (tmp_path / "link").symlink_to(".")
    files = read_files(tmp_path)
    result = run_command(arguments)
    assert result.returncode == 2 and "already uses that file" in result.stderr
    assert read_files(tmp_path) == files


@pytest.mark.parametrize("name", ["roster.csv", "state/1/notes.txt", "snapshots/0/1/notes.txt"])
def test_cluster_keeps_the_files_of_others_in_its_work_directory(run_command, tmp_path, name):
    (tmp_path / "input.toml").write_text(
        SCENARIO + '[[fault]]\nkind = "crash"\nat_s = 1\nradios = [1]\nstorage = "empty"\n')
    path = tmp_path / "run" / name
    path.parent.mkdir(parents=True)
    path.write_text("original")
    result = run_command("cluster input.toml --work-directory=run")
    assert result.returncode == 2 and "name another --work-directory" in result.stderr
    assert path.read_text() == "original"


@pytest.mark.parametrize("arguments", FILE_OUTPUTS)
def test_output_follows_a_symbolic_link(run_command, tmp_path, arguments):
    link_path, target_path = tmp_path / "link", tmp_path / "target"
    link_path.symlink_to("target")
    (tmp_path / "link.partial").write_text("original")
    assert run_command(arguments + "=link").returncode == 0
    assert link_path.is_symlink() and "ridgeline" in target_path.read_text()
    target_path.write_text("")
    target_path.chmod(0o600)
    assert run_command(arguments + "=link").returncode == 0
    assert link_path.is_symlink() and "ridgeline" in target_path.read_text()
    assert target_path.stat().st_mode & 0o777 == 0o600
    assert (tmp_path / "link.partial").read_text() == "original"


@pytest.mark.parametrize("arguments", FILE_OUTPUTS)
def test_output_reaches_the_reader_of_a_fifo(run_command, tmp_path, arguments):
    os.mkfifo(tmp_path / "fifo")
    with subprocess.Popen(["cp", "fifo", "copy"], cwd=tmp_path) as reader:
        try:
            assert run_command(arguments + "=fifo").returncode == 0
            reader.wait(timeout=120)
        finally:
            reader.kill()
    assert (tmp_path / "fifo").is_fifo() and "ridgeline" in (tmp_path / "copy").read_text()


@pytest.mark.parametrize("command", ["generate", "plan --seed-count=0"])
def test_failed_write_keeps_the_whole_previous_scenario(run_command, tmp_path, command):
    arguments = f"{command} input.toml --output=copy --force"
    assert run_command(arguments).returncode == 0
    files = read_files(tmp_path / "copy")
    (tmp_path / "roster.csv").write_text("radio,name\n0,Bo\n1,Ana\n")
    result = run_command(arguments, max_file_bytes=max(map(len, files.values())) - 50)
    assert result.returncode == 3 and "File too large" in result.stderr
    assert read_files(tmp_path / "copy") == files


@pytest.mark.parametrize(
    "arguments", ["simulate input.toml", "compare input.toml", "--help"])
def test_failed_write_to_standard_output_gives_exit_status_3(run_command, tmp_path, arguments):
    with (tmp_path / "output").open("w") as file:
        result = run_command(arguments, max_file_bytes=10, stdout=file)
    assert result.returncode == 3 and "cannot write" in result.stderr


def test_fuzz_checks_its_output_directory_first(run_command):
    result = run_command("fuzz --first-seed=3 --seed-count=1 --output=tracks.csv")
    assert (result.returncode, result.stdout) == (2, "") and "Not a directory" in result.stderr


def test_bad_input_has_status_2_if_standard_error_is_closed(tmp_path):
    result = subprocess.run([os.environ["RIDGELINE"], "simulate", "absent.toml"], cwd=tmp_path,
                            preexec_fn=lambda: os.close(2), timeout=120)
    assert result.returncode == 2


def test_radio_with_a_warning_starts_if_its_log_pipe_has_no_reader(run_command, tmp_path):
    (tmp_path / "roster.csv").write_text("radio,name\n0,Ana\n1,Bo\n,Cy\n")
    assert "warning: " in run_command("simulate input.toml").stderr
    assert run_command("keygen key").returncode == 0
    reader, writer = os.pipe()
    os.close(reader)
    with socket.socket(type=socket.SOCK_DGRAM) as medium, open(writer, "w") as log:
        medium.bind(("127.0.0.1", 0))
        with subprocess.Popen(
                [os.environ["RIDGELINE"], "radio", "input.toml", "--id=0", "--radio-count=2",
                 f"--incident-start={int(time.time())}", "--key-file=key",
                 "--state-directory=state", "--http=127.0.0.1:0",
                 f"--medium=127.0.0.1:{medium.getsockname()[1]}"],
                cwd=tmp_path, stdout=subprocess.PIPE, stderr=log, text=True) as radio:
            line = radio.stdout.readline()
            radio.kill()
    assert line.startswith("listening on")
