"""Runs llama.cpp's own server on a tiny model, which it first writes. Argument: the path for the model.

The xllamacpp wheel holds the server ready built. The model is a Llama of 0.4 MB with random weights. Its
vocabulary is the 256 bytes and a few words, so the counts of tokens, bytes and events all differ. It says
only those words. It never ends an answer by itself, so every answer is as long as its limit.
"""

import signal
import sys

import gguf
import numpy as np
import xllamacpp

WIDTH = 64
HEADS = 2
LAYERS = 2
CONTEXT = 4096
PARALLEL_CALLS = 4
WORDS = "an agent pays a provider and the hub signs its receipt before any work is released".split()
BEGIN, END = "<|im_start|>", "<|im_end|>"
CHAT_TEMPLATE = (
    "{% for tool in tools or [] %}{{ tool | tojson(indent=4) }}\n{% endfor %}"
    "{% for message in messages %}<|im_start|>{{ message.role }}\n{{ message.content }}<|im_end|>\n{% endfor %}"
    "{% if add_generation_prompt %}<|im_start|>assistant\n{% endif %}"
)


def byte_tokens():
    """The 256 bytes as GPT-2 spells them: a printable byte is itself, and the others count up from U+0100."""
    printable = {*range(33, 127), *range(161, 173), *range(174, 256)}
    substitutes = iter(range(256, 512))
    return [chr(byte if byte in printable else next(substitutes)) for byte in range(256)]


def vocabulary():
    """The tokens, the byte-pair merges that build each word a letter at a time, and the ids of the whole words."""
    tokens = byte_tokens()
    space = tokens[ord(" ")]
    merges = []
    for word in WORDS:
        prefix = space
        for letter in word:
            if prefix + letter not in tokens:
                tokens.append(prefix + letter)
                merges.append(f"{prefix} {letter}")
            prefix += letter
    return [*tokens, BEGIN, END], merges, [tokens.index(space + word) for word in WORDS]


def tensors(token_count, word_ids):
    generator = np.random.default_rng(seed=1)

    def noise(rows):
        return generator.normal(0, 0.02, (rows, WIDTH)).astype(np.float32)

    # Every embedding has 1 as its first coordinate, so the first column of the output layer acts as a bias.
    # That bias rules out every token but the words.
    embedding = noise(token_count)
    embedding[:, 0] = 1
    output = noise(token_count)
    output[:, 0] = -5
    output[word_ids, 0] = 0

    ones = np.ones(WIDTH, np.float32)
    yield from {"token_embd": embedding, "output_norm": ones, "output": output}.items()
    for layer in range(LAYERS):
        for name in ("attn_q", "attn_k", "attn_v", "attn_output", "ffn_gate", "ffn_up", "ffn_down"):
            yield f"blk.{layer}.{name}", noise(WIDTH)
        for name in ("attn_norm", "ffn_norm"):
            yield f"blk.{layer}.{name}", ones


def write_model(path):
    tokens, merges, word_ids = vocabulary()
    model = gguf.GGUFWriter(path, "llama")
    model.add_context_length(CONTEXT)
    model.add_embedding_length(WIDTH)
    model.add_feed_forward_length(WIDTH)
    model.add_block_count(LAYERS)
    model.add_head_count(HEADS)
    model.add_head_count_kv(HEADS)
    model.add_layer_norm_rms_eps(1e-5)
    model.add_tokenizer_model("gpt2")
    model.add_tokenizer_pre("gpt-2")
    model.add_token_list(tokens)
    model.add_token_merges(merges)
    model.add_token_types([gguf.TokenType.CONTROL if it in (BEGIN, END) else gguf.TokenType.NORMAL for it in tokens])
    model.add_bos_token_id(tokens.index(BEGIN))
    model.add_eos_token_id(tokens.index(END))
    model.add_add_bos_token(False)
    model.add_chat_template(CHAT_TEMPLATE)
    for name, tensor in tensors(len(tokens), word_ids):
        model.add_tensor(f"{name}.weight", tensor)
    model.write_header_to_file()
    model.write_kv_data_to_file()
    model.write_tensors_to_file()
    model.close()


def start_server(path):
    params = xllamacpp.CommonParams()
    params.model.path = path
    params.hostnames = ["127.0.0.1"]
    params.port = 0
    params.n_parallel = PARALLEL_CALLS
    params.n_ctx = PARALLEL_CALLS * CONTEXT
    params.cpuparams.n_threads = 1
    params.cpuparams_batch.n_threads = 1
    params.embedding = True
    params.pooling_type = xllamacpp.llama_pooling_type.LLAMA_POOLING_TYPE_MEAN
    return xllamacpp.Server(params)


write_model(sys.argv[1])
server = start_server(sys.argv[1])
# The server installs a handler that would leave this thread waiting.
signal.signal(signal.SIGTERM, signal.SIG_DFL)
# The line is one write, so that the server's log cannot come between the address and the line's end.
print(f"the model is ready at {server.listening_address}\n", end="", flush=True)
signal.pause()
