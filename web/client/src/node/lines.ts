/** A line holds the outcomes of at most 512 KiB of transactions. */
const LINE_LENGTH_MAX = 64 * 2 ** 20;

/** Yields each line of UTF-8 text that a line feed ends. It drops an incomplete last line. */
export async function* readLines(
  body: ReadableStream<Uint8Array>,
  lengthMax = LINE_LENGTH_MAX,
): AsyncGenerator<string, void> {
  const reader = body.getReader();
  const decoder = new TextDecoder();
  let partialLine = "";
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    const [continuation, ...lineStarts] = decoder.decode(chunk.value, { stream: true }).split("\n");
    partialLine += continuation;
    for (const lineStart of lineStarts) {
      yield partialLine;
      partialLine = lineStart;
    }
    if (partialLine.length > lengthMax) throw new Error(`a line of the response exceeds ${lengthMax} characters`);
  }
}
