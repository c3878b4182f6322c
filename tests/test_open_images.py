"""Damaged container images."""

import hashlib
import io
import json
import subprocess
import tarfile

from harness import BUILD


def tar_of(files):
    archive = io.BytesIO()
    with tarfile.open(fileobj=archive, mode="w") as tar:
        for name, data in files.items():
            entry = tarfile.TarInfo(name)
            entry.size, entry.mode = len(data), 0o755
            tar.addfile(entry, io.BytesIO(data))
    return archive.getvalue()


def image_of(layer, program):
    """As `docker save` writes it."""
    config = json.dumps({
        "os": "linux", "architecture": "amd64", "config": {"Entrypoint": [program]},
        "rootfs": {"type": "layers", "diff_ids": [f"sha256:{hashlib.sha256(layer).hexdigest()}"]}}).encode()
    name = f"{hashlib.sha256(config).hexdigest()}.json"
    manifest = json.dumps([{"Config": name, "Layers": ["layer.tar"]}]).encode()
    return tar_of({"layer.tar": layer, name: config, "manifest.json": manifest})


def test_a_layer_that_is_cut_inside_its_last_file_is_refused(tmp_path):
    text = b"amount=125000"
    layer = tar_of({"counter": (BUILD / "guests/counter").read_bytes(), "limit": text})
    end = layer.rindex(text) + len(text)
    (tmp_path / "image.tar").write_bytes(image_of(layer[:end - 3], "/counter"))
    done = subprocess.run([BUILD / "bin/keel", "run", "--json", "--image", tmp_path / "image.tar"],
                          input="count\n", capture_output=True, text=True)
    assert "bad_image" in done.stdout
