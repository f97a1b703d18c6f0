"""Which radios get the command role, and where their secrets end up."""

import shutil
import stat
import urllib.error
import urllib.request

from conftest import INCIDENT, LOCATION, Incident, Radio, wait_until


def set_command_role(incident: Incident, names: str) -> None:
    (incident.directory / "incident.toml").write_text(f"{INCIDENT}command_role = {names}\n")


def read_secrets(incident: Incident) -> dict[int, str]:
    return {int(path.stem[-4:]): path.read_text().strip()
            for path in (incident.output / "command").iterdir()}


def check_secret(radio: Radio, secret: str) -> int:
    request = urllib.request.Request(radio.url + "/api/command",
                                     headers={"Authorization": f"Bearer {secret}"})
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        return opener.open(request, None, 60).status
    except urllib.error.HTTPError as error:
        return error.status


def test_each_secret_is_only_in_its_file_and_its_bundle(incident: Incident) -> None:
    set_command_role(incident, '["bravo"]')
    output = incident.run_provision()
    assert "radio 3, Bravo: has the command role" in output
    secrets = read_secrets(incident)
    assert sorted(secrets) == [0, 3] and secrets[0] != secrets[3]
    for radio_id, secret in secrets.items():
        paths = [path for path, data in incident.read_files().items() if secret.encode() in data]
        assert sorted(path.name for path in paths) == [
            f"radio-{radio_id:04}.bundle", f"radio-{radio_id:04}.secret"]
        assert all(stat.S_IMODE(path.stat().st_mode) == 0o600 for path in paths)
        assert secret not in output
    sheet = (incident.output / "sheet.html").read_text()
    assert "Orders come from: Command post (radio 0); Bravo (radio 3)." in sheet
    radios = [incident.start_radio(radio_id) for radio_id in (0, 1, 3)]
    assert [check_secret(radio, secrets[3]) for radio in radios] == [401, 403, 200]
    assert "up to date" in incident.run_provision()


def test_role_and_secret_change_with_a_new_bundle(incident: Incident) -> None:
    set_command_role(incident, '["Bravo"]')
    incident.run_provision()
    old_secrets = read_secrets(incident)
    post, bravo = incident.start_radio(0), incident.start_radio(3)
    set_command_role(incident, '["Alpha #2"]')
    (incident.output / "command" / "radio-0000.secret").unlink()
    assert "radio 3, Bravo: loses the command role" in incident.run_provision("--force")
    secrets = read_secrets(incident)
    assert sorted(secrets) == [0, 2] and secrets[0] != old_secrets[0]
    shutil.copy(incident.get_bundle_path(0), post.directory / "radio.bundle")
    shutil.copy(incident.output / "incident.roster", bravo.directory)
    for radio in (post, bravo):
        wait_until(lambda: "command role" in radio.get_json("/api/view").get("roster_error", ""))
        radio.stop_process()
    post = incident.start_radio(0)
    assert [check_secret(post, secret) for secret in (old_secrets[0], secrets[0])] == [401, 200]
    assert check_secret(incident.start_radio(3), old_secrets[3]) == 403
    incident.run_provision("--force", "--retire=0")
    assert sorted(read_secrets(incident)) == [2, 4]


def test_bad_command_role_is_refused(incident: Incident) -> None:
    incident.write_crews(f"Alpha,A,4,{LOCATION}", f"B,B,1,{LOCATION},,,Bo",
                         f"C,B,1,{LOCATION},,,Bo")
    for names, cause in [
        ('"Bo"', "expected an array of names"),
        ("[1]", "expected an array of names"),
        ('["Alpha"]', "0 people who are not released are named"),
        ('["Bo"]', "2 people who are not released are named"),
        ('["Alpha #1", "Alpha #2", "Alpha #3", "Alpha #4"]', "the limit is 3"),
    ]:
        set_command_role(incident, names)
        assert cause in incident.run_provision(status=2)
    assert not incident.output.exists()
