"""Installing an imported model. Askers, volunteers, judges and cover run it."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

from blindpair.base.errors import BadInput
from blindpair.client import settings
from blindpair.model import catalogue
from blindpair.model.forms import Imported
from blindpair.net.files import Files
from blindpair.net.folder import Folder
from blindpair.ops.sites import CONFIG_FILE


def install(file: Path, folder: Path) -> bytes:
    """In one folder, or in those of all a group's roles. Returns the file's SHA-256.

    Any model will do, since it should be there before the amendment that names it. A machine takes
    only the file whose hash its configuration has.
    """
    marks = CONFIG_FILE, settings.SETTINGS_FILE
    homes = [it for it in (folder, *folder.glob("*")) if any((it / m).is_file() for m in marks)]
    homes = homes or [folder] * (folder / catalogue.FILES).is_dir()
    if not homes:
        raise BadInput(f"{folder} is not the folder of an asker, a volunteer or a group")
    return install_in(homes, file)


@contextlib.contextmanager
def expecting(folder: Path) -> Iterator[None]:
    """Whoever is told to install a model in a folder that has yet to join must be able to."""
    try:
        yield
    except catalogue.NotInstalled:
        Folder(Folder(folder).path / catalogue.FILES)
        raise


def install_in(homes: list[Path], file: Path) -> bytes:
    model = catalogue.load_any(str(file.absolute()))
    if not isinstance(model, Imported):
        raise BadInput(f"{file} is not an imported model. Machines fetch the others by themselves")
    first, *others = map(Files, homes)
    try:
        for content in (model.alphabet.file, file.read_bytes()):
            path = first.add(content)
            for files in others:
                try:
                    files.share(path)
                except OSError:  # That role has a disk of its own, or one without hard links.
                    files.add(content)
    except OSError as error:
        raise BadInput(f"cannot install the model in {homes[0]}: {error.strerror}") from None
    return model.digest
