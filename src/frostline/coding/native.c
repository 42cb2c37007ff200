/* The row kernels of reference.py, which defines them, in C. They keep no state and give the same bytes.
 * `width` is the generation size: the number of coefficients in a row. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>
#include <string.h>

#if defined(__x86_64__) && defined(__GNUC__)
#define MAY_SHUFFLE
#include <immintrin.h>
#endif

enum { POLYNOMIAL = 0x11D, GENERATION_SIZE_MAX = 255, HALVES = 16, LANES = 32 };

static uint8_t products[256][256];
static uint8_t high_products[256][HALVES]; /* with 0x00, 0x10, ... 0xF0 */
static uint8_t inverses[256];

static void fill_tables(void) {
    for (int left = 0; left < 256; left++) {
        for (int right = 1; right < 256; right++) {
            int doubled = products[left][right >> 1] << 1;
            int product = (doubled > 0xFF ? doubled ^ POLYNOMIAL : doubled) ^ (right & 1 ? left : 0);
            products[left][right] = (uint8_t)product;
            if (right % HALVES == 0) high_products[left][right / HALVES] = (uint8_t)product;
            if (product == 1) inverses[left] = (uint8_t)right;
        }
    }
}

#ifdef MAY_SHUFFLE
static int can_shuffle;

/* Sixteen bytes, and the sixteen that begin `apart` later. The two overlap in a row of under thirty-two. */
#define LOAD(bytes, apart)                                          \
    (apart == HALVES ? _mm256_loadu_si256((const __m256i *)(bytes)) \
                     : _mm256_loadu2_m128i((const __m128i *)(bytes + apart), (const __m128i *)(bytes)))
#define STORE(bytes, lanes) _mm256_storeu_si256((__m256i *)(bytes), lanes)
#define LOOK_UP(table, halves) \
    _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(_mm_loadu_si128((const __m128i *)(table))), halves)

/* A product is the sum of those of a byte's two halves, and one shuffle looks up thirty-two halves. */
__attribute__((target("avx2"))) static inline __m256i
sum_lanes(const uint8_t *total, const uint8_t *weights, size_t count, const uint8_t *rows, size_t length,
          size_t apart) {
    const __m256i half = _mm256_set1_epi8(0x0F);
    __m256i sum = LOAD(total, apart);
    for (size_t place = 0; place < count; place++, rows += length) {
        __m256i row = LOAD(rows, apart);
        __m256i low = _mm256_and_si256(row, half), high = _mm256_and_si256(_mm256_srli_epi64(row, 4), half);
        sum = _mm256_xor_si256(sum, LOOK_UP(products[weights[place]], low));
        sum = _mm256_xor_si256(sum, LOOK_UP(high_products[weights[place]], high));
    }
    return sum;
}

/* The last lanes overlap those before them, so they are summed first and stored last. */
__attribute__((target("avx2"))) static void
add_by_shuffles(uint8_t *total, const uint8_t *weights, size_t count, const uint8_t *rows, size_t length,
                size_t stride) {
    if (length < LANES) {
        __m256i sum = sum_lanes(total, weights, count, rows, stride, length - HALVES);
        _mm256_storeu2_m128i((__m128i *)(total + length - HALVES), (__m128i *)total, sum);
        return;
    }
    size_t last = length - LANES;
    __m256i tail = sum_lanes(total + last, weights, count, rows + last, stride, HALVES);
    for (size_t at = 0; at < last; at += LANES)
        STORE(total + at, sum_lanes(total + at, weights, count, rows + at, stride, HALVES));
    STORE(total + last, tail);
}
#endif

/* Add each of `count` rows, which begin `stride` apart, times its weight, to `total`. */
static void add_parts(uint8_t *total, const uint8_t *weights, size_t count, const uint8_t *rows, size_t length,
                      size_t stride) {
#ifdef MAY_SHUFFLE
    if (can_shuffle && length >= HALVES) {
        add_by_shuffles(total, weights, count, rows, length, stride);
        return;
    }
#endif
    for (size_t place = 0; place < count; place++, rows += stride)
        for (size_t at = 0; at < length; at++) total[at] ^= products[weights[place]][rows[at]];
}

static void add_rows(uint8_t *total, const uint8_t *weights, size_t count, const uint8_t *rows, size_t length) {
    add_parts(total, weights, count, rows, length, length);
}

typedef struct {
    uint8_t *rows, *pivots;
    size_t rank, width, length;
} Echelon;

/* Take the echelon's span out of `row`. Return the column of what then leads it, or the width if none does. */
static size_t reduce(const Echelon *echelon, uint8_t *row) {
    uint8_t weights[GENERATION_SIZE_MAX];
    for (size_t place = 0; place < echelon->rank; place++) weights[place] = row[echelon->pivots[place]];
    add_rows(row, weights, echelon->rank, echelon->rows, echelon->length);
    size_t pivot = 0;
    while (pivot < echelon->width && !row[pivot]) pivot++;
    return pivot;
}

/* Put a reduced row in its place. The echelon must have room for it. */
static void insert(Echelon *echelon, uint8_t *row, size_t pivot) {
    size_t length = echelon->length, place = 0;
    const uint8_t *scale = products[inverses[row[pivot]]];
    for (size_t at = pivot; at < length; at++) row[at] = scale[row[at]];
    /* Only rows with an earlier pivot can have anything in this one's column. */
    for (; place < echelon->rank && echelon->pivots[place] < pivot; place++) {
        uint8_t *earlier = echelon->rows + place * length, weight = earlier[pivot];
        add_rows(earlier, &weight, 1, row, length);
    }
    size_t later = echelon->rank++ - place;
    memmove(echelon->rows + (place + 1) * length, echelon->rows + place * length, later * length);
    memcpy(echelon->rows + place * length, row, length);
    memmove(echelon->pivots + place + 1, echelon->pivots + place, later);
    echelon->pivots[place] = (uint8_t)pivot;
}

static PyObject *refuse(const char *why) {
    PyErr_SetString(PyExc_ValueError, why);
    return NULL;
}

/* Read the arguments that `absorb` and `rank_deficit` share, checking all that indexing relies on. */
static int parse_echelon(PyObject *args, PyObject **rows, PyObject **pivots, Echelon *echelon, Py_buffer *given) {
    Py_ssize_t width;
    if (!PyArg_ParseTuple(args, "YYny*", rows, pivots, &width, given)) return 0;
    size_t rank = PyByteArray_GET_SIZE(*pivots), size = PyByteArray_GET_SIZE(*rows);
    *echelon = (Echelon){(uint8_t *)PyByteArray_AS_STRING(*rows), (uint8_t *)PyByteArray_AS_STRING(*pivots),
                         rank, width, rank ? size / rank : 0};
    int sound = *rows != *pivots && width >= 1 && width <= GENERATION_SIZE_MAX && rank <= echelon->width &&
                rank * echelon->length == size && (!rank || echelon->length >= echelon->width);
    for (size_t place = 0; sound && place < rank; place++) sound = echelon->pivots[place] < width;
    if (!sound) {
        PyBuffer_Release(given);
        refuse("these rows and pivots are not an echelon of this width");
    }
    return sound;
}

static PyObject *combine(PyObject *Py_UNUSED(module), PyObject *args) {
    Py_buffer weights, rows;
    if (!PyArg_ParseTuple(args, "y*y*", &weights, &rows)) return NULL;
    Py_ssize_t length = weights.len ? rows.len / weights.len : 0;
    PyObject *total = length * weights.len == rows.len ? PyBytes_FromStringAndSize(NULL, length)
                                                       : refuse("there must be one weight for each row");
    if (total) add_rows(memset(PyBytes_AS_STRING(total), 0, length), weights.buf, weights.len, rows.buf, length);
    PyBuffer_Release(&weights);
    PyBuffer_Release(&rows);
    return total;
}

static PyObject *absorb_copy(PyObject *rows, PyObject *pivots, Echelon *echelon, uint8_t *row, size_t length) {
    if (length < echelon->width || (echelon->rank && length != echelon->length))
        return refuse("the row does not fit the echelon");
    echelon->length = length;
    size_t pivot = reduce(echelon, row);
    if (pivot == echelon->width) Py_RETURN_FALSE;
    if (PyByteArray_Resize(rows, (echelon->rank + 1) * length) || PyByteArray_Resize(pivots, echelon->rank + 1))
        return NULL;
    echelon->rows = (uint8_t *)PyByteArray_AS_STRING(rows);
    echelon->pivots = (uint8_t *)PyByteArray_AS_STRING(pivots);
    insert(echelon, row, pivot);
    Py_RETURN_TRUE;
}

static PyObject *absorb(PyObject *Py_UNUSED(module), PyObject *args) {
    PyObject *rows, *pivots;
    Echelon echelon;
    Py_buffer row;
    if (!parse_echelon(args, &rows, &pivots, &echelon, &row)) return NULL;
    uint8_t *copy = PyMem_Malloc(row.len);
    PyObject *innovative =
        copy ? absorb_copy(rows, pivots, &echelon, memcpy(copy, row.buf, row.len), row.len) : PyErr_NoMemory();
    PyMem_Free(copy);
    PyBuffer_Release(&row);
    return innovative;
}

static PyObject *rank_deficit(PyObject *Py_UNUSED(module), PyObject *args) {
    PyObject *rows, *pivots;
    Echelon known;
    Py_buffer vectors;
    if (!parse_echelon(args, &rows, &pivots, &known, &vectors)) return NULL;
    size_t width = known.width;
    uint8_t grown_rows[GENERATION_SIZE_MAX * GENERATION_SIZE_MAX], grown_pivots[GENERATION_SIZE_MAX], vector[GENERATION_SIZE_MAX];
    Echelon grown = {grown_rows, memcpy(grown_pivots, known.pivots, known.rank), known.rank, width, width};
    for (size_t place = 0; place < known.rank; place++)
        memcpy(grown_rows + place * width, known.rows + place * known.length, width);
    for (size_t start = 0; start + width <= (size_t)vectors.len && grown.rank < width; start += width) {
        size_t pivot = reduce(&grown, memcpy(vector, (uint8_t *)vectors.buf + start, width));
        if (pivot < width) insert(&grown, vector, pivot);
    }
    PyBuffer_Release(&vectors);
    return PyLong_FromSize_t(grown.rank - known.rank);
}

static int are_codewords(Py_ssize_t size, Py_ssize_t width, Py_ssize_t length) {
    if (width >= 1 && width <= GENERATION_SIZE_MAX && width <= length && size % length == 0) return 1;
    refuse("these are not whole codewords of this width");
    return 0;
}

static PyObject *solve_rows(const uint8_t *rows, size_t size, size_t width, size_t length) {
    if (size / length < width) Py_RETURN_NONE;
    uint8_t pivots[GENERATION_SIZE_MAX], *row = PyMem_Malloc((1 + width) * length);
    if (!row) return PyErr_NoMemory();
    Echelon echelon = {row + length, pivots, 0, width, length};
    for (size_t start = 0; start < size && echelon.rank < width; start += length) {
        size_t pivot = reduce(&echelon, memcpy(row, rows + start, length));
        if (pivot < width) insert(&echelon, row, pivot);
    }
    size_t symbol = length - width;
    PyObject *content = echelon.rank < width ? Py_NewRef(Py_None) : PyBytes_FromStringAndSize(NULL, width * symbol);
    for (size_t place = 0; content && content != Py_None && place < width; place++)
        memcpy(PyBytes_AS_STRING(content) + place * symbol, echelon.rows + place * length + width, symbol);
    PyMem_Free(row);
    return content;
}

static PyObject *solve(PyObject *Py_UNUSED(module), PyObject *args) {
    Py_buffer rows;
    Py_ssize_t width, length;
    if (!PyArg_ParseTuple(args, "y*nn", &rows, &width, &length)) return NULL;
    PyObject *content = are_codewords(rows.len, width, length) ? solve_rows(rows.buf, rows.len, width, length) : NULL;
    PyBuffer_Release(&rows);
    return content;
}

static PyObject *list_misfits(const uint8_t *rows, size_t size, size_t width, const uint8_t *content, size_t symbol) {
    uint8_t *sum = PyMem_Malloc(symbol);
    PyObject *places = sum ? PyList_New(0) : PyErr_NoMemory();
    for (size_t place = 0; places && place < size / (width + symbol); place++, rows += width + symbol) {
        add_rows(memset(sum, 0, symbol), rows, width, content, symbol);
        if (memcmp(sum, rows + width, symbol) == 0) continue;
        PyObject *number = PyLong_FromSize_t(place);
        if (!number || PyList_Append(places, number)) Py_CLEAR(places);
        Py_XDECREF(number);
    }
    PyMem_Free(sum);
    return places;
}

static PyObject *inconsistent_rows(PyObject *Py_UNUSED(module), PyObject *args) {
    Py_buffer rows, content;
    Py_ssize_t width;
    if (!PyArg_ParseTuple(args, "y*ny*", &rows, &width, &content)) return NULL;
    PyObject *places = NULL;
    if (width < 1 || width > GENERATION_SIZE_MAX || content.len % width)
        refuse("the content is not whole symbols");
    else if (are_codewords(rows.len, width, width + content.len / width))
        places = list_misfits(rows.buf, rows.len, width, content.buf, content.len / width);
    PyBuffer_Release(&rows);
    PyBuffer_Release(&content);
    return places;
}

/* Reduce `row`, which lies just after the `rank` rows of an echelon, and take it into that if it adds rank.
 * Columns before `done` all have pivots, so no row has anything there but its own leading one. */
static int extend(uint8_t *rows, size_t *pivots, uint8_t *weights, size_t rank, size_t done, size_t width,
                  size_t length) {
    uint8_t *row = rows + rank * length;
    for (size_t place = 0; place < rank; place++) weights[place] = row[pivots[place]];
    memset(row, 0, done);
    add_parts(row + done, weights, rank, rows + done, length - done, length);
    size_t pivot = done;
    while (pivot < width && !row[pivot]) pivot++;
    if (pivot == width) return 0;
    const uint8_t *scale = products[inverses[row[pivot]]];
    for (size_t at = pivot; at < length; at++) row[at] = scale[row[at]];
    for (uint8_t *earlier = rows + pivot; earlier < row; earlier += length) {
        uint8_t weight = *earlier;
        if (weight) add_rows(earlier, &weight, 1, row + pivot, length - pivot);
    }
    pivots[rank] = pivot;
    return 1;
}

static PyObject *eliminate_rows(const uint8_t *given, size_t count, size_t width, size_t length) {
    size_t most = count < width ? count : width, rank = 0, done = 0;
    size_t *pivots = PyMem_Calloc(1, most * (sizeof *pivots + 1 + length) + width + 1);
    if (!pivots) return PyErr_NoMemory();
    uint8_t *weights = (uint8_t *)(pivots + most), *rows = weights + most, *has_pivot = rows + most * length;
    PyObject *sources = PyDict_New();
    for (size_t place = 0; sources && place < count && rank < width; place++) {
        memcpy(rows + rank * length, given + place * length, length);
        if (!extend(rows, pivots, weights, rank, done, width, length)) continue;
        PyObject *pivot = PyLong_FromSize_t(pivots[rank]), *source = PyLong_FromSize_t(place);
        if (!pivot || !source || PyDict_SetItem(sources, pivot, source)) Py_CLEAR(sources);
        Py_XDECREF(pivot);
        Py_XDECREF(source);
        for (has_pivot[pivots[rank++]] = 1; has_pivot[done];) done++;
    }
    PyObject *result = sources ? Py_BuildValue("y#N", rows, (Py_ssize_t)(rank * length), sources) : NULL;
    PyMem_Free(pivots);
    return result;
}

static PyObject *eliminate(PyObject *Py_UNUSED(module), PyObject *args) {
    Py_buffer rows;
    Py_ssize_t width, length;
    if (!PyArg_ParseTuple(args, "y*nn", &rows, &width, &length)) return NULL;
    PyObject *result = width >= 0 && width <= length && length > 0 && rows.len % length == 0
                           ? eliminate_rows(rows.buf, rows.len / length, width, length)
                           : refuse("these are not whole rows of this width");
    PyBuffer_Release(&rows);
    return result;
}

/* The functions of integers.py, which defines them. */

enum { INTEGER_BITS_MAX = 49, BITMAP_BYTES = 32 };

static int append_integer(PyObject *packed, PyObject *value) {
    int is_wide;
    long long rest = PyLong_AsLongLongAndOverflow(value, &is_wide);
    if (rest < 0 && is_wide <= 0) {
        if (!PyErr_Occurred()) refuse("an integer is negative");
        return 0;
    }
    uint8_t bytes[9];
    Py_ssize_t count = 0, size = PyByteArray_GET_SIZE(packed);
    for (; rest > 0x7F; rest >>= 7) bytes[count++] = (uint8_t)(rest | 0x80);
    bytes[count++] = (uint8_t)(is_wide ? PyLong_AsUnsignedLongMask(value) | 0x80 : (unsigned long)rest);
    if (PyByteArray_Resize(packed, size + count) < 0) return 0;
    memcpy(PyByteArray_AS_STRING(packed) + size, bytes, count);
    if (!is_wide) return 1;
    PyObject *higher = PyObject_CallMethod(value, "__rshift__", "i", 7);
    int is_done = higher && append_integer(packed, higher);
    Py_XDECREF(higher);
    return is_done;
}

static PyObject *pack_integers(PyObject *Py_UNUSED(module), PyObject *given) {
    PyObject *values = PySequence_Tuple(given), *packed = values ? PyByteArray_FromStringAndSize(NULL, 0) : NULL;
    for (Py_ssize_t place = 0; packed && place < PyTuple_GET_SIZE(values); place++)
        if (!append_integer(packed, PyTuple_GET_ITEM(values, place))) Py_CLEAR(packed);
    PyObject *result = packed ? PyBytes_FromObject(packed) : NULL;
    Py_XDECREF(packed);
    Py_XDECREF(values);
    return result;
}

static PyObject *split_integers(PyObject *Py_UNUSED(module), PyObject *args) {
    Py_buffer raw;
    Py_ssize_t most, at = 0;
    if (!PyArg_ParseTuple(args, "y*n", &raw, &most)) return NULL;
    const uint8_t *bytes = raw.buf;
    PyObject *values = PyList_New(0);
    while (values && at < raw.len && PyList_GET_SIZE(values) != most) {
        uint64_t value = 0, byte = 0x80;
        for (int shift = 0; byte > 0x7F && shift < INTEGER_BITS_MAX && at < raw.len; shift += 7) {
            byte = bytes[at++];
            value |= (byte & 0x7F) << shift;
        }
        PyObject *one = byte > 0x7F ? refuse("an integer does not end") : PyLong_FromUnsignedLongLong(value);
        if (!one || PyList_Append(values, one) < 0) Py_CLEAR(values);
        Py_XDECREF(one);
    }
    PyObject *result = values ? Py_BuildValue("Ny#", PyList_AsTuple(values), bytes + at, raw.len - at) : NULL;
    Py_XDECREF(values);
    PyBuffer_Release(&raw);
    return result;
}

static PyObject *offsets_in(PyObject *Py_UNUSED(module), PyObject *args) {
    const char *bitmap;
    char offsets[8 * BITMAP_BYTES];
    Py_ssize_t size, count = 0;
    if (!PyArg_ParseTuple(args, "y#", &bitmap, &size)) return NULL;
    if (size != BITMAP_BYTES) return refuse("a bitmap has 32 bytes");
    for (int offset = 0; offset < 8 * BITMAP_BYTES; offset++)
        if ((uint8_t)bitmap[offset / 8] >> offset % 8 & 1) offsets[count++] = (char)offset;
    return PyBytes_FromStringAndSize(offsets, count);
}

static PyObject *bitmap_of(PyObject *Py_UNUSED(module), PyObject *args) {
    const char *offsets;
    char bitmap[BITMAP_BYTES] = {0};
    Py_ssize_t size;
    int are_runs, next = 0;
    if (!PyArg_ParseTuple(args, "y#p", &offsets, &size, &are_runs)) return NULL;
    for (Py_ssize_t at = are_runs; at < size; at += 1 + are_runs) {
        int first = (uint8_t)offsets[at - are_runs], last = (uint8_t)offsets[at];
        if (last < first || first < next) return refuse("the offsets do not ascend");
        for (next = first; next <= last; next++) bitmap[next / 8] |= (char)(1 << next % 8);
    }
    return PyBytes_FromStringAndSize(bitmap, BITMAP_BYTES);
}

static PyMethodDef kernels[] = {
    {"offsets_in", offsets_in, METH_VARARGS, NULL},
    {"bitmap_of", bitmap_of, METH_VARARGS, NULL},
    {"pack_integers", pack_integers, METH_O, NULL},
    {"split_integers", split_integers, METH_VARARGS, NULL},
    {"eliminate", eliminate, METH_VARARGS, NULL},
    {"combine", combine, METH_VARARGS, NULL},
    {"absorb", absorb, METH_VARARGS, NULL},
    {"rank_deficit", rank_deficit, METH_VARARGS, NULL},
    {"solve", solve, METH_VARARGS, NULL},
    {"inconsistent_rows", inconsistent_rows, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "frostline.coding.native", .m_methods = kernels};

PyMODINIT_FUNC PyInit_native(void) {
    fill_tables();
#ifdef MAY_SHUFFLE
    can_shuffle = __builtin_cpu_supports("avx2");
#endif
    return PyModule_Create(&definition);
}
