"""The Debian package works outside the checkout."""

import subprocess
from pathlib import Path

from program import MISSION, SOURCE_DIRECTORY


def test_packaged_program_runs_its_examples():
    configuration = SOURCE_DIRECTORY / "build/release/CPackConfig.cmake"
    subprocess.run(["cpack", "--config", configuration, "-B", Path.cwd()], check=True)
    [package] = Path().glob("peerex_*.deb")
    assert "libtomlplusplus3" in subprocess.check_output(["dpkg-deb", "--field", package, "Depends"], text=True)

    subprocess.run(["dpkg-deb", "--extract", package, "root"], check=True)
    program = "root/usr/bin/peerex"
    scenarios = Path("root/usr/share/peerex/scenarios")
    assert (scenarios / "mission.toml").read_bytes() == MISSION.read_bytes()
    assert Path("root/usr/share/doc/peerex/docs/scenarios.md").is_file()
    assert Path("root/usr/share/peerex/peerex.lua").is_file()

    subprocess.run([program, "init"], check=True)
    subprocess.run([program, "import", scenarios / "example.dyr", "--output", "imported.toml"], check=True)
    for scenario in ["scenario.toml", "imported.toml", scenarios / "two-halls.plant.toml"]:
        subprocess.run([program, "run", scenario, "--output", Path(scenario).stem], check=True)
