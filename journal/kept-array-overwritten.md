# A kept array read later requests' images

**Found by** an independent tester (a model). A handler cached `numpy.ndarray(shape, dtype, buffer=request.get_blob_view(digest))`. 19 of 20
saved results were computed from other requests' bytes.

**Cause.** The worker found kept views by whether `memoryview.release` failed, which shows only buffer exports. That constructor drops its
export and keeps a plain reference to the view's `obj`. So the node was told to reuse the extent.

**Fix.** The worker lists every view that it has made of an extent, and releases the extent only when nothing else refers to any of them.
An export includes a reference, so the test by `release` is gone. Weak references would be simpler, but the cycle collector of older Pythons
crashes on an exported view that only garbage refers to ([worker-shared-memory.md](worker-shared-memory.md)).

**Other wrappers,** tried with NumPy 2.2 and 2.4, PyTorch 2.10 and Pillow 12.3:

| Wrapper | 0.7.0 | Now |
|---|---|---|
| `numpy.frombuffer`, `numpy.asarray`, `torch.frombuffer`, `torch.asarray`, `Image.frombuffer` | Retained | Retained |
| `numpy.ndarray`, `numpy.rec.fromstring`, and tensors, images and ctypes pointers made from those | Overwritten | Retained |
| A slice of `view.obj`, or an array on another's `base` | Overwritten | Retained |
| `torch.frombuffer(view)` inside `with view:` | Overwritten | Retained |
| ctypes' `from_buffer` | `TypeError`, since the view is read-only | The same |
| `array.array`, `io.BytesIO`, `from_buffer_copy` | A copy | A copy |
| `torch.frombuffer` of a slice that the handler then releases | Overwritten | Overwritten |

The last tensor refers only to a released view, which refers to nothing. It would dangle over `bytes` too.

**Cost** of this and [the framing fix](partial-worker-message.md): worker CPU for each request in µs, in three alternating runs on a busy host, with a script as the node.

| Request | 0.7.0 | Now |
|---|---|---|
| No blob, small result | 23, 25, 23 | 26, 25, 25 |
| The same, `async def` | 61, 54, 52 | 75, 50, 53 |
| 8 KiB through the socket | 26, 21, 26 | 27, 41, 32 |
| 2 MiB through the socket | 324, 337, 338 | 341, 319, 339 |
| A view of 64 KiB | 22, 43, 30 | 32, 32, 33 |
| A view of 2 MiB | 28, 27, 34 | 40, 41, 42 |
| A copy of 2 MiB | 126, 146, 133 | 136, 142, 147 |
| A result of 4 MiB | 733, 560, 698 | 556, 628, 520 |

**Test.** `test_a_wrapper_of_a_view_retains_its_blob_until_it_is_dropped`. 11 of its 16 cases fail on 0.7.0. It also passes on Python 3.10 and 3.14.
