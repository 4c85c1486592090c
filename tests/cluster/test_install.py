"""What `cmake --install` puts in place works away from the source tree."""

import gzip
import os
import re
import subprocess

from harness import BINARY, PATIENCE_S


def run(*words: object) -> str:
    return subprocess.run(
        list(map(str, words)), check=True, stdout=subprocess.PIPE, text=True, timeout=5 * PATIENCE_S
    ).stdout


def test_the_installed_library_manual_and_completion_work(make_cluster, tmp_path):
    prefix = tmp_path / "prefix"
    run("cmake", "--install", BINARY.parent, "--prefix", prefix)
    assert b'.SS "meridian model stage"' in gzip.decompress(
        (prefix / "share/man/man1/meridian.1.gz").read_bytes()
    )
    manual = prefix / "share/doc/meridian"
    assert "](docs/start/first-site.md)" in (manual / "README.md").read_text()
    assert not (manual / "journal").exists()
    assert "(`journal` in the source)" in (manual / "README.md").read_text()
    for page in manual.glob("**/*.md"):
        for target in re.findall(r"\]\(([^):#\s]+)[)#]", page.read_text()):
            assert (page.parent / target).exists(), f"{page.name} links to {target}"
    complete = f"""source {prefix}/share/bash-completion/completions/meridian
                   COMP_WORDS=({prefix}/bin/meridian "$@"); COMP_CWORD=$#
                   _meridian; echo "${{COMPREPLY[@]}}" """
    assert run("bash", "-c", complete, "bash", "model", "ro") == "rollback\n"
    assert run("bash", "-c", complete, "bash", "init", "folder", "--mach") == "--machines\n"

    run(
        "cmake",
        "-S",
        prefix / "share" / "meridian" / "examples" / "cpp",
        "-B",
        tmp_path / "build",
        f"-DCMAKE_PREFIX_PATH={prefix}",
    )
    run("cmake", "--build", tmp_path / "build")
    cluster = make_cluster()
    cluster.up()
    cluster.simulate()
    cluster.wait_ready()
    _, status, voltage_pu, *_ = run(tmp_path / "build/watch_bus", cluster.folder, 7).splitlines()[-1].split()
    assert status != "unobservable" and 0.9 < float(voltage_pu) < 1.1
    assert "Nobody watched from" in run(tmp_path / "build/list_events", cluster.folder)


def test_a_folder_that_cannot_be_written_still_gives_its_changes(idle_cluster):
    """The service sees its bundle read-only, and learns from it of the nodes that it has gained."""
    idle_cluster.run("roster add", "gateway")
    idle_cluster.close()
    for change in (idle_cluster.folder / "changes").iterdir():
        change.chmod(0o444)
    heeding_modes = ["setpriv", "--bounding-set", "-dac_override"] if os.geteuid() == 0 else []
    assert "gateway-3" in run(*heeding_modes, BINARY, "status", idle_cluster.folder)
