/* `mac` of reference.py, which defines it, in C: keyed BLAKE2s (RFC 7693).
 * A key takes a block of its own, so the state after that block is remembered for the keys lately used. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>
#include <string.h>

enum { BLOCK = 64, KEY_MAX = 32, PURPOSE_MAX = 8, DIGEST_MAX = 32, ROUNDS = 10, STARTS = 256 };

static const uint32_t IV[8] = {0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A,
                               0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19};
static const uint8_t SIGMA[ROUNDS][16] = {
    {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}, {14, 10, 4, 8, 9, 15, 13, 6, 1, 12, 0, 2, 11, 7, 5, 3},
    {11, 8, 12, 0, 5, 2, 15, 13, 10, 14, 3, 6, 7, 1, 9, 4}, {7, 9, 3, 1, 13, 12, 11, 14, 2, 6, 5, 10, 4, 0, 15, 8},
    {9, 0, 5, 7, 2, 4, 10, 15, 14, 1, 11, 12, 6, 8, 3, 13}, {2, 12, 6, 10, 0, 11, 8, 3, 4, 13, 7, 5, 15, 14, 1, 9},
    {12, 5, 1, 15, 14, 13, 4, 10, 0, 7, 6, 3, 9, 2, 8, 11}, {13, 11, 7, 14, 12, 1, 3, 9, 5, 0, 15, 4, 8, 6, 2, 10},
    {6, 15, 14, 9, 11, 3, 0, 8, 12, 2, 13, 7, 1, 4, 10, 5}, {10, 2, 8, 4, 7, 6, 1, 5, 15, 11, 9, 14, 3, 12, 13, 0},
};

typedef struct {
    uint8_t key[KEY_MAX], purpose[PURPOSE_MAX], key_size, size;
} Use;

static struct {
    Use use;
    uint32_t state[8];
} starts[STARTS];

static inline uint32_t word_at(const uint8_t *at) {
    return at[0] | (uint32_t)at[1] << 8 | (uint32_t)at[2] << 16 | (uint32_t)at[3] << 24;
}

static inline uint32_t rotated(uint32_t word, int bits) { return word >> bits | word << (32 - bits); }

static void compress(uint32_t *state, const uint8_t *data, size_t size, uint64_t total, int is_last) {
    uint8_t block[BLOCK] = {0};
    uint32_t words[16], v[16];
    memcpy(block, data, size);
    for (int at = 0; at < 16; at++) words[at] = word_at(block + 4 * at);
    for (int at = 0; at < 8; at++) v[at] = state[at], v[8 + at] = IV[at];
    v[12] ^= (uint32_t)total;
    v[13] ^= (uint32_t)(total >> 32);
    if (is_last) v[14] = ~v[14];
#pragma GCC unroll 80
    for (int step = 0; step < 8 * ROUNDS; step++) {
        int a = step % 4, slant = step / 4 % 2; /* four columns, then four diagonals */
        int b = 4 + (a + slant) % 4, c = 8 + (a + 2 * slant) % 4, d = 12 + (a + 3 * slant) % 4;
        const uint8_t *pair = SIGMA[step / 8] + 2 * (step % 8);
        v[a] += v[b] + words[pair[0]], v[d] = rotated(v[d] ^ v[a], 16);
        v[c] += v[d], v[b] = rotated(v[b] ^ v[c], 12);
        v[a] += v[b] + words[pair[1]], v[d] = rotated(v[d] ^ v[a], 8);
        v[c] += v[d], v[b] = rotated(v[b] ^ v[c], 7);
    }
    for (int at = 0; at < 8; at++) state[at] ^= v[at] ^ v[8 + at];
}

static void take_key(uint32_t *state, const Use *use, int is_last) {
    memcpy(state, IV, sizeof IV);
    state[0] ^= 0x01010000 ^ use->key_size << 8 ^ use->size;
    state[6] ^= word_at(use->purpose);
    state[7] ^= word_at(use->purpose + 4);
    if (use->key_size || is_last) compress(state, use->key, KEY_MAX, use->key_size ? BLOCK : 0, is_last);
}

static PyObject *digest_of(const Use *use, const uint8_t *message, size_t length) {
    uint32_t state[8];
    if (length) {
        uint32_t slot = (word_at(use->key) + word_at(use->purpose) + use->size) * 0x9E3779B1u >> 24;
        if (memcmp(&starts[slot].use, use, sizeof *use)) {
            starts[slot].use = *use;
            take_key(starts[slot].state, use, 0);
        }
        memcpy(state, starts[slot].state, sizeof state);
    } else {
        take_key(state, use, 1);
    }
    for (size_t done = 0; done < length; done += BLOCK) {
        size_t size = Py_MIN(length - done, BLOCK);
        compress(state, message + done, size, (use->key_size ? BLOCK : 0) + done + size, done + size == length);
    }
    char digest[DIGEST_MAX];
    for (int at = 0; at < use->size; at++) digest[at] = (char)(state[at / 4] >> 8 * (at % 4));
    return PyBytes_FromStringAndSize(digest, use->size);
}

static PyObject *mac(PyObject *Py_UNUSED(module), PyObject *const *args, Py_ssize_t given) {
    if (given != 4) return PyErr_Format(PyExc_TypeError, "mac takes a key, a purpose, a message and a size");
    long size = PyLong_AsLong(args[3]);
    if (size == -1 && PyErr_Occurred()) return NULL;
    Py_buffer views[3], *key = views, *purpose = views + 1, *message = views + 2;
    int held = 0;
    while (held < 3 && !PyObject_GetBuffer(args[held], views + held, PyBUF_SIMPLE)) held++;
    PyObject *digest = NULL;
    if (held == 3 && (key->len > KEY_MAX || purpose->len > PURPOSE_MAX || size < 1 || size > DIGEST_MAX)) {
        PyErr_SetString(PyExc_ValueError, "BLAKE2s takes no such key, purpose or size");
    } else if (held == 3) {
        Use use = {.key_size = (uint8_t)key->len, .size = (uint8_t)size};
        memcpy(use.key, key->buf, key->len);
        memcpy(use.purpose, purpose->buf, purpose->len);
        digest = digest_of(&use, message->buf, message->len);
    }
    while (held) PyBuffer_Release(&views[--held]);
    return digest;
}

static PyMethodDef functions[] = {{"mac", (PyCFunction)(void (*)(void))mac, METH_FASTCALL, NULL}, {NULL, NULL, 0, NULL}};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "frostline.coding.native_mac", .m_methods = functions};

PyMODINIT_FUNC PyInit_native_mac(void) { return PyModule_Create(&definition); }
