/* The `Agenda` of agenda.py, which defines it, in C. Its keys lie in the heap itself, so sorting touches no object. */

#include <Python.h>
#include <stdint.h>
#include <structmember.h>

enum { CHILDREN = 4, SERIAL_BITS = 56 };

typedef struct {
    double at_s;
    uint64_t order; /* the priority, above the serial number */
    PyObject *item;
} Entry;

typedef struct {
    PyObject_HEAD
    Entry *heap;
    Py_ssize_t count, room, added;
} Agenda;

static int precedes(const Entry *one, const Entry *other) {
    return one->at_s < other->at_s || (one->at_s == other->at_s && one->order < other->order);
}

static PyObject *next_s(Agenda *self, PyObject *Py_UNUSED(nothing)) {
    return PyFloat_FromDouble(self->count ? self->heap[0].at_s : INFINITY);
}

static PyObject *push(Agenda *self, PyObject *const *args, Py_ssize_t given) {
    if (given != 3) return PyErr_Format(PyExc_TypeError, "push takes a time, a priority and an item");
    double at_s = PyFloat_AsDouble(args[0]);
    long priority = PyErr_Occurred() ? 0 : PyLong_AsLong(args[1]);
    if (PyErr_Occurred()) return NULL;
    if (priority < 0 || priority > UINT8_MAX) return PyErr_Format(PyExc_ValueError, "a priority is a byte");
    if (self->count == self->room) {
        Entry *larger = PyMem_Realloc(self->heap, (2 * self->room + 1) * sizeof(Entry));
        if (!larger) return PyErr_NoMemory();
        self->heap = larger;
        self->room = 2 * self->room + 1;
    }
    Entry entry = {at_s, (uint64_t)priority << SERIAL_BITS | (uint64_t)self->added++, Py_NewRef(args[2])};
    Py_ssize_t place = self->count++;
    for (; place && precedes(&entry, &self->heap[(place - 1) / CHILDREN]); place = (place - 1) / CHILDREN)
        self->heap[place] = self->heap[(place - 1) / CHILDREN];
    self->heap[place] = entry;
    Py_RETURN_NONE;
}

static PyObject *pop_by(Agenda *self, PyObject *end) {
    double end_s = PyFloat_AsDouble(end);
    if (end_s == -1 && PyErr_Occurred()) return NULL;
    Entry *heap = self->heap;
    if (!(self->count && heap[0].at_s <= end_s)) Py_RETURN_NONE;
    PyObject *item = heap[0].item;
    Py_ssize_t count = --self->count, place = 0;
    for (Py_ssize_t first = 1; first < count; first = CHILDREN * place + 1) {
        Py_ssize_t least = first;
        for (Py_ssize_t child = first + 1; child < first + CHILDREN && child < count; child++)
            if (precedes(&heap[child], &heap[least])) least = child;
        if (!precedes(&heap[least], &heap[count])) break;
        heap[place] = heap[least];
        place = least;
    }
    heap[place] = heap[count];
    return item;
}

static int traverse(Agenda *self, visitproc visit, void *arg) {
    for (Py_ssize_t place = 0; place < self->count; place++) Py_VISIT(self->heap[place].item);
    return 0;
}

static int clear(Agenda *self) {
    while (self->count) {
        PyObject *item = self->heap[--self->count].item;
        Py_DECREF(item);
    }
    return 0;
}

static void dealloc(Agenda *self) {
    PyObject_GC_UnTrack(self);
    clear(self);
    PyMem_Free(self->heap);
    Py_TYPE(self)->tp_free(self);
}

static PyMethodDef methods[] = {
    {"next_s", (PyCFunction)next_s, METH_NOARGS, NULL},
    {"push", (PyCFunction)(void (*)(void))push, METH_FASTCALL, NULL},
    {"pop_by", (PyCFunction)pop_by, METH_O, NULL},
    {NULL, NULL, 0, NULL},
};

static PyMemberDef members[] = {{"added", T_PYSSIZET, offsetof(Agenda, added), READONLY, NULL}, {NULL, 0, 0, 0, NULL}};

static PyTypeObject agenda_type = {
    PyVarObject_HEAD_INIT(NULL, 0)
    .tp_name = "frostline.sim.native_agenda.Agenda",
    .tp_basicsize = sizeof(Agenda),
    .tp_flags = Py_TPFLAGS_DEFAULT | Py_TPFLAGS_HAVE_GC,
    .tp_new = PyType_GenericNew,
    .tp_dealloc = (destructor)dealloc,
    .tp_traverse = (traverseproc)traverse,
    .tp_clear = (inquiry)clear,
    .tp_methods = methods,
    .tp_members = members,
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "frostline.sim.native_agenda"};

PyMODINIT_FUNC PyInit_native_agenda(void) {
    PyObject *module = PyModule_Create(&definition);
    if (module && PyModule_AddType(module, &agenda_type) < 0) Py_CLEAR(module);
    return module;
}
