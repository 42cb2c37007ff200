/* The native twin of `plain_without_zeros` in cells.py. A year's export passes 2 GB through it. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>
#include <string.h>

#define ONES UINT64_C(0x0101010101010101)
#define UNLOCKED_BYTES_MIN (1 << 20) /* to get the interpreter's lock back may take milliseconds */

static Py_ssize_t copy_all_but_zeros(char *to, const char *from, Py_ssize_t length)
{
    Py_ssize_t kept = 0, at = 0;
    for (; at + 8 <= length; at += 8) {
        uint64_t word;
        memcpy(&word, from + at, 8);
        if (!((word - ONES) & ~word & ONES << 7)) { /* none of its bytes is zero */
            memcpy(to + kept, &word, 8);
            kept += 8;
            continue;
        }
        for (int place = 0; place < 8; place++) {
            char byte = from[at + place];
            to[kept] = byte;
            kept += byte != 0;
        }
    }
    for (; at < length; at++)
        if (from[at])
            to[kept++] = from[at];
    return kept;
}

static PyObject *without_zeros(PyObject *module, PyObject *padded)
{
    Py_buffer from;
    if (PyObject_GetBuffer(padded, &from, PyBUF_SIMPLE) < 0)
        return NULL;
    PyObject *text = PyBytes_FromStringAndSize(NULL, from.len);
    if (text) {
        PyThreadState *unlocked = from.len >= UNLOCKED_BYTES_MIN ? PyEval_SaveThread() : NULL;
        Py_ssize_t kept = copy_all_but_zeros(PyBytes_AS_STRING(text), from.buf, from.len);
        if (unlocked)
            PyEval_RestoreThread(unlocked);
        _PyBytes_Resize(&text, kept);
    }
    PyBuffer_Release(&from);
    return text;
}

static PyMethodDef methods[] = {{"without_zeros", without_zeros, METH_O, NULL}, {NULL, NULL, 0, NULL}};

static PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, .m_name = "frostline.exports.native_text", .m_methods = methods};

PyMODINIT_FUNC PyInit_native_text(void)
{
    return PyModule_Create(&definition);
}
