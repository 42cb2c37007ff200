"""The emulated machine: Debian's kernel and a busybox initrd. It runs this machine's Python, over 9p."""

import compileall
import lzma
import os
import re
import shlex
import shutil
import subprocess
import sys
from pathlib import Path
from tempfile import TemporaryDirectory

PROJECT = Path(__file__).resolve().parents[2]

_PATH = "/usr/sbin:/usr/bin:/sbin:/bin"
_PACKAGES = "qemu-system-x86 busybox-static wpan-tools iproute2"
_TOOLS = "qemu-system-x86_64", "busybox", "iwpan", "ip", "tc", "dpkg-deb"
_MODULES = {  # and their parameters
    "virtio_pci": "",
    "9pnet_virtio": "",
    "9p": "",
    "ieee802154_socket": "",
    "mac802154_hwsim": "",
    "mtdram": "total_size=16640 erase_size=4",  # in KB, for 64 motes and one more
    "sch_ingress": "",
    "cls_matchall": "",
    "act_gact": "",
}
_CPU = "Nehalem,+rdrand"  # the default one lacks instructions that the drone's libraries use
_MEMORY = "3G"
_PATIENCE_S = 2 * 3_600


def require_tools():
    if missing := [tool for tool in _TOOLS if not shutil.which(tool, path=_PATH)]:
        sys.exit(f"This needs {', '.join(missing)}. On Debian for amd64: apt-get install {_PACKAGES}")


def unpacked_kernel(folder, package):
    """The package is never installed. One that was downloaded before is used again."""
    if folder.exists() and not package:
        return folder
    with TemporaryDirectory(dir=folder.parent) as scratch:
        if not package:
            depends = subprocess.check_output(["apt-cache", "depends", "linux-image-amd64"], text=True)
            if not (name := re.search(r"linux-image-\d\S+", depends)):
                sys.exit("apt knows no linux-image-amd64. Run apt-get update, or give --kernel.")
            subprocess.run(["apt-get", "download", "--quiet", name[0]], cwd=scratch, check=True)
            [package] = Path(scratch).glob("*.deb")
        subprocess.run(["dpkg-deb", "--extract", package, f"{scratch}/whole"], check=True)
        shutil.rmtree(folder, ignore_errors=True)
        Path(scratch, "whole").rename(folder)
    return folder


def run(kernel, shared, cores, python_arguments):
    """Run Python as the machine's only program. It can write to the folder `shared`, and to no other."""
    compileall.compile_dir(PROJECT / "src", quiet=1)  # or each daemon would, slowly
    folders = sorted({Path("/usr"), PROJECT, Path(sys.prefix), Path(sys.base_prefix)})
    shares = [one for one in folders if not any(other in one.parents for other in folders)] + [shared]
    [image] = kernel.glob("boot/vmlinuz-*")
    command = ["qemu-system-x86_64", "-accel", "tcg,thread=multi", "-smp", cores, "-m", _MEMORY]
    command += ["-nodefaults", "-display", "none", "-serial", "stdio", "-no-reboot", "-cpu", _CPU]
    for tag, folder in enumerate(shares):
        access = "" if folder == shared else ",readonly=on"
        command += ["-virtfs", f"local,path={folder},mount_tag=s{tag},security_model=none{access}"]
    with TemporaryDirectory() as scratch:
        initrd = _initrd(Path(scratch), kernel, shares, [sys.executable, *python_arguments])
        command += ["-kernel", image, "-initrd", initrd]
        command += ["-append", "console=ttyS0 quiet panic=-1 mitigations=off tsc=reliable"]
        subprocess.run(list(map(str, command)), stdin=subprocess.DEVNULL, check=True, timeout=_PATIENCE_S)


def _initrd(scratch, kernel, shares, program):
    root = scratch / "root"
    root.mkdir()
    shutil.copy(shutil.which("busybox", path=_PATH), root / "busybox")
    for name in "bin", "sbin", "lib", "lib64":
        (root / name).symlink_to(f"usr/{name}")
    lines = ["mkdir -p /dev /proc /sys /tmp", "mount -t devtmpfs dev /dev", "mount -t proc proc /proc"]
    lines += ["mount -t sysfs sys /sys"]
    for name, code in _modules(kernel).items():
        (root / f"{name}.ko").write_bytes(code)
        lines += [f"insmod /{name}.ko {_MODULES.get(name, '')}"]
    for tag, folder in enumerate(shares):
        where = shlex.quote(str(folder))
        cache = "none" if folder == shares[-1] else "loose"
        lines += [
            f"mkdir -p {where}",
            f"mount -t 9p -o trans=virtio,msize=512000,cache={cache} s{tag} {where}",
        ]
    variables = f"PATH={_PATH}", f"PYTHONPATH={PROJECT / 'src'}:{PROJECT}", "OPENBLAS_NUM_THREADS=1"
    lines += [shlex.join(map(str, ["env", *variables, *program])), "reboot -f"]
    (root / "init").write_text("".join(["#!/busybox sh\n", *(f"/busybox {line}\n" for line in lines)]))
    (root / "init").chmod(0o755)
    names = "\n".join(os.listdir(root))  # noqa: PTH208
    with (scratch / "initrd").open("wb") as initrd:
        cpio = [root / "busybox", "cpio", "-o", "-H", "newc"]
        subprocess.run(cpio, cwd=root, input=names.encode(), stdout=initrd, check=True)
    return scratch / "initrd"


def _modules(kernel):
    """The code of each, after those that it depends on. One that is built in has no file."""
    files = {path.name.split(".")[0].replace("-", "_"): path for path in kernel.rglob("*.ko*")}
    ordered = {}

    def add(name):
        if name in files and name not in ordered:
            code = files[name].read_bytes()
            code = lzma.decompress(code) if files[name].suffix == ".xz" else code
            for needed in re.search(rb"\0depends=([^\0]*)", code)[1].decode().split(","):
                add(needed.replace("-", "_"))
            ordered[name] = code

    for name in _MODULES:
        add(name)
    return ordered
