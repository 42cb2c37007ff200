# Carrying a source's tag

## The problem
Codewords are four fifths of all energy, so every byte of a batch counts. Each reading had 4 bytes of tag under its source's key: 212 of a
batch's 3,890. But the drone has the keys, and can compute every tag. It needs only to learn whether the sources' tags were those.

## Options
| | bytes a batch | a forged reading passes | what one forgery costs |
| --- | --- | --- | --- |
| every tag | 212 | once in 2³² | itself |
| tags cut to 2 bytes | 106 | once in 65,536, so every few days of trying | itself |
| their XOR, an aggregate MAC | 4 | once in 2³² | the whole batch |
| **five Reed-Solomon syndromes** | 20 | once in 2³² | itself; three in one batch void it |

Three forgeries voiding a batch is a real loss, but it gives a captured mote nothing new: it could already ruin a batch by polluting frames
([promises.md](../docs/promises.md#what-an-attacker-can-do)). Batches of five readings or fewer still carry every tag. A batch now holds 55 readings, not 53.

On 50 calm hours the mean fell from 70.1 to 66.8 mJ a mote-hour, and the busiest 1% from 98.5 to 94.0 (237b5d8 and 23bbf3d).

## Left alone
Sources, salts and stamps take 4.7 bytes a reading, and could be packed into 2.5. By arithmetic that is under 2% of the energy. It needs a salt
that is usually zero, which would make unique ids depend on a mote's trust in its clock.
