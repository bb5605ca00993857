// A recovery phrase is the BIP-39 English words whose entropy is a key's seed. That is not an EVM wallet's derivation,
// which stretches the words with PBKDF2 and applies BIP-32, so such a wallet derives an unrelated key.

import { entropyToMnemonic, mnemonicToEntropy } from "@scure/bip39";
import { wordlist } from "@scure/bip39/wordlists/english.js";
import { BadRequest } from "../errors.js";

const PHRASE_WORD_COUNT = 24;
const PHRASE_BYTES_MAX = 4096;
/** This many letters identify a word of the list. */
const UNIQUE_PREFIX_LENGTH = 4;
/** Matches a word and the number before it, if there is one. */
const WORD_PATTERN = /(?:(?<![0-9])([0-9]+)[^\p{L}0-9]*)?(\p{L}+)/gu;

export function encodeSeedPhrase(seed: Uint8Array): string {
  return entropyToMnemonic(seed, wordlist);
}

/** An error quotes no valid word of text. */
export function decodeSeedPhrase(text: string): Uint8Array {
  if (typeof text !== "string") throw new BadRequest(`recovery phrase has type ${typeof text}, expected a string`);
  if (text.length > PHRASE_BYTES_MAX) throw new BadRequest(`recovery phrase has more than ${PHRASE_BYTES_MAX} bytes`);
  const words = splitPhrase(text);
  for (const [index, word] of words.entries()) {
    if (wordlist.includes(word)) continue;
    const subject = `word ${index + 1} of the recovery phrase, "${word.slice(0, 16)}",`;
    throw new BadRequest(`${subject} is not in the BIP-39 English list${suggestWord(word)}`);
  }
  if (words.length !== PHRASE_WORD_COUNT) {
    throw new BadRequest(`recovery phrase has ${words.length} words, expected ${PHRASE_WORD_COUNT}`);
  }
  try {
    return mnemonicToEntropy(words.join(" "), wordlist);
  } catch {
    throw new BadRequest("recovery phrase has an invalid checksum: a word is wrong or out of order");
  }
}

function splitPhrase(text: string): string[] {
  const matches = [...text.normalize("NFKC").toLowerCase().matchAll(WORD_PATTERN)];
  const numbered = matches.map((_, index) => matches.find(([, number]) => Number(number) === index + 1));
  return (numbered.includes(undefined) ? matches : numbered).map((match) => match?.[2] ?? "");
}

function suggestWord(word: string): string {
  const prefix = word.slice(0, UNIQUE_PREFIX_LENGTH);
  const listed = prefix.length === UNIQUE_PREFIX_LENGTH && wordlist.find((candidate) => candidate.startsWith(prefix));
  return listed ? `; did you mean "${listed}"?` : "";
}
