# The survey state has six subjects

## The problem
`Rosters` began as the list of rosters. By 0.5.0 it had 84 fields and 87 methods, and other files assigned its fields in 53 places. Its merge named fields in three lists of strings, in another file.
So nothing said which fields belonged together, and a new field could be left out of the merge unnoticed.

## The options
The stored record is one flat JSON object. It is also embedded in the testbed's events and messages, and no stored field could be renamed.

| option | why not |
| --- | --- |
| six base classes of one dataclass | No caller and no byte would change. But every method could still reach every field, so it would only have cut one class into six files |
| six nested objects, stored nested | It needs a migration of archives, runs and live meshes, for no gain to users |
| six nested objects, stored flat | Chosen. It costs two hooks for msgspec, in five places |

Only the last was built. A subject's methods change only its own fields, and the orders that touch several, such as a roll call or a recovery, are in `survey_state.py`.
Six fields fit no subject, since they are only copies of the survey's settings for readers without its file. They are a seventh, small `Facts`.

## How the move was checked
`benchmarks/drone_digests.py` gave the same 126 digests before and after. It first had to digest the record by its values, since the order of the fields changed.
The rules of `fly_by_radio` then moved to `drone/real_sortie.py` under the same check. The digests missed one thing there: a test that patched a name in the old module.

## What is left
The rules that compare two teams' whole records, such as which team made every roster and key, are still in `drone/merging/branches.py`. They belong to no one subject.
