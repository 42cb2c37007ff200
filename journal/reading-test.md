# A reading test of the manual and the docstrings

**The question:** does a newcomer understand the prose at first reading? The target is 23 of 25 paragraphs of the manual, and 23 of 25 docstrings.
Both were missed in each draw so far. The judgements are model-labelled: for each draw, one model that had written none of the project made them.

| clear at first reading, of 25 | 0.5.0 | commit 0ee540d6 | commit 611e878e | commit 7d72cde1 | target |
| --- | --: | --: | --: | --: | --: |
| paragraphs of the manual | 16 | 20 | 21 | **21** | 23 |
| docstrings | 14 | 10 | 20 | **21** | 23 |

Samples of 25 are small, and each score came from another reader and another draw. So the gain in the paragraphs is not established. The docstrings' rise from 10 to 20 is too large to be chance.
The last column is of the text that [the second draw](#the-second-draw) led to, with the seed 77213. That pass rewrote 1,550 docstrings and gained nothing that can be measured.
Its misses were two paragraphs of "Choosing the code" in `seal.md`, one each in `design.md` and `loggers.md`, and four docstrings. Most again used an everyday word, such as *call*, *place* or *run*, in a private sense.

## The method
The reader first read only `README.md` and `docs/tutorial.md`. [The script](#the-script) then drew with the seed 20270110, from 546 paragraphs and 3,609 docstrings.
A paragraph was shown with its heading, and a list counts as a paragraph. A docstring was shown with its signature and its module's docstring, but not its code.
The docstrings are those of every module that changed since ffb2b433, private functions among them. Most are older than that commit.

## The misses of the first draw
All were rewritten afterwards, against the code. The draw was not repeated, so those rewrites do not raise the score.

| paragraph | why it was not understood |
| --- | --- |
| `design.md`, "When sensors speed up" | "One source's only up to its part of the page" lacks its verb, and nothing says why rounds are counted |
| `design.md`, "Making room" | It opens with "none of these", and its last sentence has three terms and no reason |
| `design.md`, "How it knows that its archive is the newest" | A visit that is "named for the save" of an archive is a riddle |
| `loggers.md`, "What a heading can state" | A program that "asks" really refuses the file, and "ignore it" really means the option `--ignore` |
| `archive.md`, "Restore a backup" | "Recovered" and "had `OLD ARCHIVE`" are unexplained, and so is the step from a roll call to half a quorum |

| docstring | what it said | why it was not understood |
| --- | --- | --- |
| `mote/pages/page.py`, `Page` | Raises `Malformed` unless the terms are … | It gives only the exception |
| `mote/store/fetched.py`, `index_of` | It is -1 if there is no such proof | It gives only the exception |
| `inputs/loggers/long_form.py`, `long_form` | None for the usual table, though that may log the depth of snow | It gives only the exception |
| `mote/pages/owner.py`, `_decide` | Only this boot of this mote counts the page … | It gives only a reason |
| `mote/pages/child.py`, `note_crowd` | Most of so many have yet to answer … | It gives only a reason, and names no noun |
| `drone/merging/merge.py`, `has_every_visit_of` | A copy that was made in mid-flight may lack some … | It gives only a reason. "Every save of the record" is unexplained |
| `rivals/timed/lpl.py`, `_take_steps` | One of the two has just been acknowledged | It gives only a precondition |
| `drone/clock_errors.py`, `moved_until_s` | No reading has been moved to a later time | It reads as a claim, and not as a bound |
| `mote/source.py`, `is_stored` | By other motes, in a round that could not seal | It continues the function's name |
| `plan/flights.py`, `_hovering` | And how many it meets … | It continues the function's name |
| `audit/promises/p8_gateways.py`, `_check_named` | Of each fault that stops ten motes or more … | It continues the function's name |
| `mote/pages/rounds.py`, `_join` | It replaces the last of its own name … | Its pronouns have no noun |
| `device/own_index.py`, the module | An index has every reading of its kind outside its bad blocks … | The kinds are not named |
| `rivals/polling/frame.py`, `Invitation` | Hear my train from that schedule time … | "Train" is the project's own word |
| `audit/promises/p7_liveness.py`, `Liveness` | Holds the ledger's seal times to … the necks' capacities | "Holds to" and "neck" are the project's own words |

## What follows from it
Twelve of the fifteen docstrings never say what the thing is or does. They were written as remarks on the name and the code, for a reader who has both in view.
That one habit is the thing to mend, and it is as common in new modules as in old ones.

Every changed module has since had a pass for it. The last pass went through about 4,200 docstrings and rewrote about 1,350, each beside its code. The syntax trees without docstrings were the same before and after.
A second fault showed in that pass: a clear sentence still fails if it uses a word that only another module defines, such as *cover*, *wave* or *held*. So modules now define the words that they lean on, and `mote/pages/__init__.py` has the round's glossary.
In the manual, the same pass turned the paragraphs that packed several exceptions into lists, most of them in `design.md`, `seal.md` and the limits.

## The second draw
A fresh reader scored commit 611e878e by the same method, with the seed 60101, from 635 paragraphs and 4,228 docstrings. These nine were missed:

- the paragraphs "The exit code" in `drone.md`, "How a gateway gets every page" and "What a mote stores" in `design.md`, and "Taking turns" in `porting.md`;
- the docstrings `serial_of` in `formats/numbers.py`, `_keep_wrong_clock` in `drone/visit_client.py`, `misread_failure` in `mote/store/chip.py`, `note_disputed` in `drone/state/members.py`, and `Spread` in `rivals/forest/messages.py`.

The guides were nearly all clear, and `design.md`, `porting.md` and `formats.md` were not. The misses had three habits:

1. An everyday word has a private meaning, and nothing nearby explains it. Examples are *page*, *round*, *order*, *credit*, *turn*, *terms* and *the setting*.
2. A sentence is compressed until its noun or its verb is gone.
3. An exception, some history or the occasion stands in place of what the thing does.

So a third pass read every docstring of the changed modules as that reader would see it, and every paragraph of the manual but the results, and rewrote those with one of these habits.

- It changed about 1,550 of about 4,300 docstrings. The syntax trees without docstrings were again the same before and after.
- Most modules that lean on a term now define it in their own docstring, since the glossary of a package is not in view of somebody who opens one of its files. The price is that one definition stands in several places.
- The tutorial now introduces *round*, *leader*, *page*, *share*, *source*, *visit* and *sortie*.
- In the manual, a list is often read without the sentence before it, so its items now name their subject.

The one who made that pass did not score it.

## The script
```python
import ast, glob, random, re, subprocess

SEED = 20270110
paragraphs = []
for path in sorted(glob.glob("docs/*.md")):
    text = re.sub(r"(?ms)^ *```.*?^ *```", "", open(path).read())
    heading = ""
    for block in re.split(r"\n\s*\n|\n(?=#)", text):
        lines = block.strip().splitlines()
        if lines and lines[0].startswith("#"):
            heading, lines = lines[0], lines[1:]
        body = "\n".join(x for x in lines if not x.lstrip().startswith(("|", "![", "<!--")))
        if body.strip():
            paragraphs.append((path, heading, body))
docstrings = []
changed = subprocess.check_output(
    "git diff --name-only --diff-filter=d ffb2b433 -- src".split(), text=True
).split()
for path in sorted(p for p in changed if p.endswith(".py")):
    tree = ast.parse(open(path).read())
    for node in ast.walk(tree):
        if isinstance(
            node, (ast.Module, ast.ClassDef, ast.FunctionDef, ast.AsyncFunctionDef)
        ) and ast.get_docstring(node):
            name = (
                "module"
                if node is tree
                else node.name + (f"({ast.unparse(node.args)})" if hasattr(node, "args") else "")
            )
            docstrings.append(
                (path, name, "" if node is tree else ast.get_docstring(tree), ast.get_docstring(node))
            )
rng = random.Random(SEED)
print(len(paragraphs), "paragraphs;", len(docstrings), "docstrings")
for i, drawn in enumerate(rng.sample(paragraphs, 25), 1):
    print(f"\nP{i} %s %s\n%s" % drawn)
for i, drawn in enumerate(rng.sample(docstrings, 25), 1):
    print(f"\nD{i} %s %s\n[module: %s]\n>>> %s" % drawn)
```
