"""A root with Debian's Java and H2, for a VM."""

import re
import shutil
import subprocess
from pathlib import Path

JDK = Path("/usr/lib/jvm/java-17-openjdk-amd64")
PROGRAM = f"{JDK}/bin/java"
# The launcher would otherwise look for its libraries through /proc.
ENVIRONMENT = {"LD_LIBRARY_PATH": f"{JDK}/lib"}


def arguments(main_class: str) -> list[str]:
    return ["-Xmx64m", "-XX:TieredStopAtLevel=1", "-cp", "/app/app.jar:/app/h2.jar", main_class]


def make_root(root: Path) -> None:
    """It has over 200 MiB."""
    libraries = subprocess.check_output(["ldd", PROGRAM, JDK / "lib/server/libjvm.so"], text=True)
    files = [*(path for part in ("conf", "lib") for path in (JDK / part).rglob("*") if path.is_file()),
             Path(PROGRAM), JDK / "jmods/java.base.jmod", JDK / "jmods/java.desktop.jmod",
             *map(Path, re.findall(r"(/\S+) \(0x", libraries))]
    for file in files:
        copy = root / file.relative_to("/")
        copy.parent.mkdir(parents=True, exist_ok=True)
        shutil.copy2(file, copy)
    (root / "app").mkdir()
    shutil.copy2("/usr/share/java/h2.jar", root / "app")


def build_app(root: Path, main_class: str, source: str) -> None:
    work = root.with_name("classes")
    work.mkdir()
    (work / f"{main_class}.java").write_text(source)
    subprocess.run([JDK / "bin/javac", "-XDstringConcat=inline", f"{main_class}.java"], cwd=work, check=True)
    subprocess.run([JDK / "bin/jar", "cf", root / "app/app.jar", "."], cwd=work, check=True)
    shutil.rmtree(work)
