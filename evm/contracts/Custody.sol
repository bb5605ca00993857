pragma solidity 0.8.37;

/// A weighted multisig account that holds two ERC-20 coins, and an inbox for the exchange.
/// It executes the base ledger's own transactions (docs/protocol.md), with the checks of the simulated ledger, and
/// interprets no memo and no data. It has no owner and no upgrade path. It has no external audit.
contract Custody {
    struct Coin {
        string symbol;
        address token;
        uint128 scale; // The number of the token's base units in one base unit of the ledger.
    }

    struct Authority {
        uint256 threshold;
        uint256[] seats; // A signer's address in the upper 160 bits and its weight in the lower 64, in ascending order.
        uint256[] owners; // Addresses. executeBatch needs them only for a rotation and for a substitute's signature.
    }

    /// `key` counts from the height after `height` on, and `previousKey` until then. Address 0 stands for none.
    struct Substitute {
        address key;
        uint64 height;
        address previousKey;
    }

    enum Kind { None, Transfer, Data, SetAuthority }
    uint256 private constant SEATS_MAX = 128;
    uint256 private constant TRANSFERS_MAX = 500;
    uint256 private constant OPERATIONS_MAX = 2048;
    uint256 private constant MEMO_BYTES_MAX = 2048;
    uint256 private constant DATA_BYTES_MAX = 4096;
    uint256 private constant TRANSACTION_BYTES_MAX = 256 << 10;
    uint256 private constant TRANSFER_GAS_MAX = 400_000;
    // Covers the 1/64 that a call retains, the record of a refusal, and the end of payTransfers.
    uint256 private constant RESERVE_GAS = 250_000;
    // An incomplete batch makes the later ones of its block revert, so only a caller with this much gas may cause one.
    uint256 private constant INCOMPLETE_GAS_MIN = 8_000_000;
    uint256 private constant KEY_PREFIX = uint256(bytes32("evm-address:"));
    bytes4 private constant TRANSFER_SELECTOR = bytes4(keccak256("transfer(address,uint256)"));
    address private constant HISTORY_CONTRACT = 0x0000F90827F1C53a10cb7A02335B175320002935; // EIP-2935

    uint256 public immutable blocksPerHeight;
    // The ledger's chain id, which names this contract, in two words. Storage would cost 6,300 gas in each batch.
    bytes32 private immutable chainIdHead;
    bytes32 private immutable chainIdTail;
    uint256 private immutable chainIdLength;
    // A coin's tag is the encoding of its symbol: the length, and then the bytes.
    uint256 private immutable firstTag;
    uint256 private immutable secondTag;
    address private immutable firstToken;
    address private immutable secondToken;
    uint256 private immutable firstScale;
    uint256 private immutable secondScale;

    uint64 public nextSequence;
    uint64 public authorityVersion;
    /// The offset of the first unprocessed operation in the latest batch, or 0 once that batch is complete.
    uint32 public resumeOffset;
    uint32 private processedCount; // Counts the transfers of the latest batch that are paid or refused.
    uint64 private substituteCount;
    bytes32 private seatsHash;
    bytes32 private ownersHash;
    bytes32 private incompleteBatchId;
    mapping(uint256 owner => Substitute) private substitutes;
    mapping(uint256 number => bytes32 hash) private recordedHashes;
    mapping(address token => mapping(address recipient => uint256 amount)) public claimable;
    bool private transient isLocked;

    event BatchAccepted(uint256 signerBitmap, bytes transaction);
    event BatchRelayed(address indexed relay);
    event TransfersProcessed(uint256 sequence, uint256 firstIndex, uint256 endIndex);
    event PaymentRefused(address indexed token, address indexed recipient, uint256 amount, uint256 sequence, uint256 index);
    event PaymentClaimed(address indexed token, address indexed recipient, uint256 amount, uint256 sequence, uint256 endIndex);
    event SubstituteNamed(address owner, address key, bytes32 proofR, bytes32 proofS);
    event BundlePosted(address indexed poster, bytes bundle);
    event OperationSent(address sender, bytes operation);
    event MemoAttached(address sender, address token, uint256 amount, bytes memo);

    modifier nonReentrant() {
        require(!isLocked, "reentrant call");
        isLocked = true;
        _;
        isLocked = false;
    }

    /// `authority` has the ledger's encoding.
    constructor(uint256 blockCount, Coin memory first, Coin memory second, bytes memory authority) {
        require(blockCount > 0 && blockCount < 1 << 32, "blockCount is out of range");
        bytes memory chainId = abi.encodePacked("eip155-", formatNumber(block.chainid, 10, 1), "-", formatNumber(uint160(address(this)), 16, 40));
        require(chainId.length < 64, "chain id exceeds 15 digits");
        (chainIdHead, chainIdTail) = abi.decode(bytes.concat(chainId, bytes32(0)), (bytes32, bytes32));
        (chainIdLength, blocksPerHeight) = (chainId.length, blockCount);
        (firstTag, firstToken, firstScale) = (computeTag(first), first.token, first.scale);
        (secondTag, secondToken, secondScale) = (computeTag(second), second.token, second.scale);
        require(firstTag != secondTag && firstToken != secondToken, "coins are not distinct");
        require(installAuthority(authority, 0) == authority.length, "authority has the wrong length");
    }

    function postBundle(bytes calldata bundle) external {
        emit BundlePosted(msg.sender, bundle);
    }

    function sendOperation(bytes calldata operation) external {
        require(operation.length <= DATA_BYTES_MAX, "operation exceeds 4096 bytes");
        emit OperationSent(msg.sender, operation);
    }

    /// The memo applies only to this transaction's deposit of `amount` of `token` by the caller.
    function depositWithMemo(address token, uint256 amount, bytes calldata memo) external nonReentrant {
        require(token == firstToken || token == secondToken, "token is not a listed coin");
        require(amount >= (token == firstToken ? firstScale : secondScale), "amount is below one base unit");
        require(memo.length <= MEMO_BYTES_MAX, "memo exceeds 2048 bytes");
        require(callToken(token, abi.encodeWithSignature("transferFrom(address,address,uint256)", msg.sender, this, amount), gasleft()), "transferFrom failed");
        emit MemoAttached(msg.sender, token, amount, memo);
    }

    /// Lets `key` sign for the caller's seat in any authority, from the next height on. The proof is the ledger's key proof.
    function setSubstituteKey(address key, bytes32 proofR, bytes32 proofS) external nonReentrant {
        // A substitute must end when its owner's keys change. This contract cannot see that in another contract.
        require(msg.sender == tx.origin, "the owner must send the transaction itself");
        bytes32 digest = computeDigest("kaldera/signing-key", abi.encodePacked(msg.sender));
        require(key != address(0) && recoverKey(digest, proofR, proofS) == key, "invalid key proof");
        require(!storeMark(digest, 0), "one substitute in each transaction"); // A block must hold them all, so gas must bound them.
        replaceSubstitute(uint160(msg.sender), key);
        emit SubstituteNamed(msg.sender, key, proofR, proofS);
    }

    /// `signatures` holds two words for each EIP-2098 signature of the transaction's id, in ascending order of their keys.
    function executeBatch(bytes memory transaction, Authority calldata authority, bytes32[] calldata signatures) external nonReentrant {
        require(resumeOffset == 0, "previous batch is incomplete");
        (uint256 initialGas, bytes32 id) = (gasleft(), computeDigest("ledger/transaction", transaction));
        (uint256 count, uint256 offset) = readUint(transaction, checkHeader(transaction));
        emit BatchAccepted(verifySignatures(id, authority, signatures), transaction);
        emit BatchRelayed(msg.sender);
        (nextSequence, processedCount) = (nextSequence + 1, 0);
        require(count > 0 && count <= OPERATIONS_MAX, "operation count is out of range");
        // Only the first operation may be a rotation, so that none waits for a resumeBatch.
        if (readFixed(transaction, offset, 1) == uint8(Kind.SetAuthority)) (offset, count) = (rotateAuthority(transaction, offset + 1, authority.owners), count - 1);
        require(payTransfers(transaction, offset) == count, "wrong operation count");
        require(resumeOffset == 0 || initialGas >= INCOMPLETE_GAS_MIN, "gas is too low for the batch");
        if (resumeOffset > 0) incompleteBatchId = id;
    }

    /// Continues a batch that did not fit the gas limit of one transaction. Anyone may call it.
    function resumeBatch(bytes memory transaction) external nonReentrant {
        require(resumeOffset > 0 && computeDigest("ledger/transaction", transaction) == incompleteBatchId, "transaction is not the incomplete batch");
        payTransfers(transaction, resumeOffset);
    }

    /// Repeats refused payments, to the same recipient only. Anyone may call it.
    function claimPayment(address token, address recipient) external nonReentrant {
        uint256 amount = claimable[token][recipient];
        require(amount > 0, "claimable amount is 0");
        delete claimable[token][recipient];
        require(callToken(token, abi.encodeWithSelector(TRANSFER_SELECTOR, recipient, amount), gasleft()), "transfer failed");
        emit PaymentClaimed(token, recipient, amount, nextSequence - 1, processedCount);
    }

    /// Keeps the hash of block `number - headers.length` beyond the window of BLOCKHASH and EIP-2935.
    /// `headers[i]` is the RLP header of block `number - i`. Anyone may call it.
    function recordBlockHash(uint256 number, bytes[] calldata headers) external {
        bytes32 hash = getBlockHash(number);
        require(hash != 0, "block hash is unavailable");
        for (uint256 index; index < headers.length; index++) {
            // The parent hash follows 3 bytes of list prefix and 1 of string prefix.
            require(keccak256(headers[index]) == hash && headers[index][0] == 0xf9, "header does not match its hash");
            hash = bytes32(headers[index][4:36]);
        }
        recordedHashes[number - headers.length] = hash;
    }

    function getBlockHash(uint256 number) public view returns (bytes32 hash) {
        if ((hash = blockhash(number)) != 0) return hash;
        (bool isSuccess, bytes memory output) = HISTORY_CONTRACT.staticcall(abi.encode(number));
        if (isSuccess && output.length == 32) hash = bytes32(output);
        return hash != 0 ? hash : recordedHashes[number];
    }

    /// Returns the offset of the operation count.
    function checkHeader(bytes memory transaction) private view returns (uint256) {
        require(transaction.length <= TRANSACTION_BYTES_MAX, "transaction exceeds 256 KiB");
        require(readFixed(transaction, 0, 21) == uint256(uint160(address(this))) << 8, "sender is not lane 0 of this contract");
        (uint256 value, uint256 offset) = readUint(transaction, 21);
        require(value == nextSequence, "sequence is not nextSequence");
        (value, offset) = readUint(transaction, offset);
        require(value == authorityVersion, "wrong authority version");
        require(readFixed(transaction, offset, 2) == 1, "transaction must have an anchor and no expiry");
        (value, offset) = readUint(transaction, offset + 2);
        bytes32 anchorHash = bytes32(readFixed(transaction, offset, 32));
        require(anchorHash != 0 && anchorHash == getBlockHash(value * blocksPerHeight), "unknown anchor");
        return offset + 32;
    }

    /// A seat's own key counts for that seat alone, and any other key for every seat whose owner has named it.
    /// So whatever an owner names, it removes only its own weight.
    function verifySignatures(bytes32 id, Authority calldata authority, bytes32[] calldata signatures) private returns (uint256) {
        require(keccak256(abi.encodePacked(authority.threshold, authority.seats)) == seatsHash, "wrong authority");
        (uint256 signerBitmap, uint256 weight, bool hasOtherKeys) = matchSeats(id, authority.seats, signatures);
        require(!hasOtherKeys || keccak256(abi.encodePacked(authority.owners)) == ownersHash, "wrong owners");
        for (uint256 index; hasOtherKeys && index < authority.seats.length; index++) {
            Substitute storage substitute = substitutes[authority.owners[index]];
            address key = substitute.height < getHeight() ? substitute.key : substitute.previousKey;
            if ((signerBitmap >> index) & 1 == 0 && isMarked(id, uint160(key))) {
                (signerBitmap, weight) = (signerBitmap | 1 << index, weight + uint64(authority.seats[index]));
            }
        }
        require(weight >= authority.threshold, "weight is below the threshold");
        return signerBitmap;
    }

    /// Merges the signers with the seats, which both ascend, and marks each signer that has no seat.
    function matchSeats(bytes32 id, uint256[] calldata seats, bytes32[] calldata signatures) private returns (uint256 bitmap, uint256 weight, bool hasOtherKeys) {
        (uint256 index, uint256 previous, uint256 seat) = (0, 0, 0);
        unchecked {
            for (uint256 offset; offset < signatures.length; offset += 2) {
                uint256 key = uint160(recoverKey(id, signatures[offset], signatures[offset + 1]));
                require(key > previous, "signatures are invalid or not in ascending order"); // A failed recovery yields 0.
                previous = key;
                while (seat >> 96 < key && index < seats.length) seat = seats[index++];
                if (seat >> 96 == key) {
                    (bitmap, weight) = (bitmap | 1 << (index - 1), weight + uint64(seat));
                } else {
                    storeMark(id, key);
                    hasOtherKeys = true;
                }
            }
        }
    }

    /// Installs the authority at `offset`, ends the substitutes of the seats that leave, and returns the offset after it.
    function rotateAuthority(bytes memory transaction, uint256 offset, uint256[] calldata owners) private returns (uint256 end) {
        require(keccak256(abi.encodePacked(owners)) == ownersHash, "wrong owners");
        authorityVersion++;
        end = installAuthority(transaction, offset);
        for (uint256 index; substituteCount > 0 && index < owners.length; index++) {
            if (!isMarked(bytes32(uint256(authorityVersion)), owners[index])) replaceSubstitute(owners[index], address(0));
        }
    }

    /// Stores the hashes of the encoded authority at `offset`, marks its owners, and ends each substitute that it seats.
    function installAuthority(bytes memory input, uint256 offset) private returns (uint256) {
        require(readFixed(input, offset, 1) == 0, "authority has no owners");
        (uint256 threshold, uint256 countOffset) = readUint(input, offset + 1);
        (uint256 count, uint256 seatsOffset) = readUint(input, countOffset);
        require(count <= SEATS_MAX, "authority exceeds 128 seats");
        (uint256[] memory seats, uint256[] memory owners) = (new uint256[](count), new uint256[](count));
        (uint256 end, uint256 totalWeight) = readSeats(input, seatsOffset, seats, owners);
        require(threshold > 0 && threshold <= totalWeight && totalWeight >> 64 == 0, "threshold or total weight is out of range");
        (seatsHash, ownersHash) = (keccak256(abi.encodePacked(threshold, seats)), keccak256(abi.encodePacked(owners)));
        for (uint256 index; substituteCount > 0 && index < count; index++) {
            if (uint160(substitutes[owners[index]].key) == seats[index] >> 96) replaceSubstitute(owners[index], address(0));
        }
        return end;
    }

    /// Each seat is a key (32 bytes), a weight (varint) and an owner (20 bytes).
    function readSeats(bytes memory input, uint256 offset, uint256[] memory seats, uint256[] memory owners) private returns (uint256, uint256 totalWeight) {
        (bytes32 scope, uint256 previous) = (bytes32(uint256(authorityVersion)), KEY_PREFIX);
        unchecked {
            for (uint256 index; index < seats.length; index++) {
                uint256 key = readFixed(input, offset, 32);
                require(key > previous && key >> 160 == KEY_PREFIX >> 160, "keys are not nonzero addresses in ascending order");
                (uint256 weight, uint256 ownerOffset) = readUint(input, offset + 32);
                uint256 owner = readFixed(input, ownerOffset, 20);
                require(weight > 0 && owner != 0 && !storeMark(scope, owner), "weight or owner is 0, or an owner repeats");
                (seats[index], owners[index]) = (key << 96 | weight, owner);
                (previous, offset, totalWeight) = (key, ownerOffset + 20, totalWeight + weight);
            }
        }
        return (offset, totalWeight);
    }

    function replaceSubstitute(uint256 owner, address key) private {
        Substitute storage substitute = substitutes[owner];
        if (substitute.key == key) return;
        if (substitute.key == address(0)) substituteCount++;
        if (key == address(0)) substituteCount--;
        if (substitute.height < getHeight()) (substitute.previousKey, substitute.height) = (substitute.key, getHeight());
        substitute.key = key;
    }

    /// Returns the height of the ledger block that derives from the current block.
    function getHeight() private view returns (uint64) {
        return uint64((block.number + blocksPerHeight - 1) / blocksPerHeight);
    }

    /// Pays the transfers from `offset` on while gas remains, and returns the number of operations from there to the end.
    function payTransfers(bytes memory transaction, uint256 offset) private returns (uint256) {
        (uint256[] memory records, uint256 transferCount, uint256 operationCount) = readTransfers(transaction, offset);
        bytes memory input = abi.encodeWithSelector(TRANSFER_SELECTOR, 0, 0);
        uint256 index;
        // The gas check keeps a caller from turning a payment into a refusal with a low gas limit.
        for (; index < transferCount && gasleft() > TRANSFER_GAS_MAX + RESERVE_GAS; index++) {
            uint256 record = records[index];
            (address token, uint256 amount) = (record >> 64) & 1 == 0 ? (firstToken, firstScale) : (secondToken, secondScale);
            unchecked { amount *= uint64(record); }
            assembly ("memory-safe") { mstore(add(input, 36), shr(96, record)) mstore(add(input, 68), amount) }
            if (!callToken(token, input, TRANSFER_GAS_MAX)) {
                claimable[token][address(uint160(record >> 96))] += amount;
                emit PaymentRefused(token, address(uint160(record >> 96)), amount, nextSequence - 1, processedCount + index);
            }
        }
        resumeOffset = index < transferCount ? uint24(records[index] >> 72) : 0;
        if (index > 0) emit TransfersProcessed(nextSequence - 1, processedCount, processedCount + index);
        processedCount += uint32(index);
        return operationCount;
    }

    /// Checks every operation before any is paid, so that no resumeBatch can fail. The record of a transfer has its
    /// recipient (160 bits), its offset (24), the index of its coin (8) and its amount (64).
    function readTransfers(bytes memory input, uint256 offset) private view returns (uint256[] memory records, uint256 transferCount, uint256 count) {
        unchecked {
            records = new uint256[](TRANSFERS_MAX);
            for (; offset < input.length; count++) {
                (uint256 head, uint256 size) = (readFixed(input, offset, 22), 0);
                if (head >> 168 == uint8(Kind.Data)) {
                    (size, offset) = readUint(input, offset + 1);
                    require(size <= DATA_BYTES_MAX, "data exceeds 4096 bytes");
                } else {
                    uint256 tag = readFixed(input, offset + 21, (head & 0xff) + 1);
                    require(head >> 168 == uint8(Kind.Transfer) && (tag == firstTag || tag == secondTag), "unknown operation or coin");
                    uint256 record = head >> 8 << 96 | offset << 72 | (tag == firstTag ? 0 : 1 << 64);
                    (head, offset) = readUint(input, offset + 22 + (head & 0xff));
                    (size, offset) = readUint(input, offset);
                    require(head > 0 && size <= MEMO_BYTES_MAX, "amount is 0 or memo exceeds 2048 bytes");
                    records[transferCount++] = record | head; // It reverts beyond TRANSFERS_MAX.
                }
                offset += size;
            }
        }
        require(offset == input.length, "transaction is truncated");
    }

    /// Reads `size` big-endian bytes, and yields 0 for more than 32. It may read past the end of `input`. Offsets only
    /// grow, so each reader's caller rejects that with one comparison of its last offset.
    function readFixed(bytes memory input, uint256 offset, uint256 size) private pure returns (uint256 value) {
        assembly ("memory-safe") { value := shr(sub(256, shl(3, size)), mload(add(add(input, 32), offset))) }
    }

    /// Reads a minimal LEB128 varint of at most 64 bits, and returns the offset after it.
    function readUint(bytes memory input, uint256 offset) private pure returns (uint256 value, uint256 nextOffset) {
        bool isValid;
        assembly ("memory-safe") {
            let word := mload(add(add(input, 32), offset))
            let index := 0
            value := and(byte(0, word), 0x7f)
            // BYTE yields 0 from index 32 on, which ends the loop.
            for {} gt(byte(index, word), 0x7f) {} {
                index := add(index, 1)
                value := or(value, shl(mul(7, index), and(byte(index, word), 0x7f)))
            }
            nextOffset := add(offset, add(index, 1))
            isValid := and(iszero(shr(64, value)), or(iszero(index), gt(byte(index, word), 0)))
        }
        require(isValid, "varint is too large or not minimal");
    }

    /// The ledger's digest of one field.
    function computeDigest(bytes memory kind, bytes memory field) private view returns (bytes32) {
        (bytes memory chainId, uint256 size, bytes memory prefix) = (abi.encode(chainIdHead, chainIdTail), chainIdLength, "");
        assembly ("memory-safe") { mstore(chainId, size) }
        for (size = field.length; size > 0x7f; size >>= 7) prefix = abi.encodePacked(prefix, uint8(size) | 0x80);
        return sha256(abi.encodePacked(uint8(kind.length), kind, uint8(chainIdLength), chainId, prefix, uint8(size), field));
    }

    /// Yields address 0 for an invalid signature.
    function recoverKey(bytes32 digest, bytes32 r, bytes32 parityAndS) private pure returns (address) {
        return ecrecover(digest, parityAndS >> 255 == 0 ? 27 : 28, r, parityAndS << 1 >> 1);
    }

    /// A mark lasts for one EVM transaction. Its scope is a digest or an authority version.
    function storeMark(bytes32 scope, uint256 account) private returns (bool wasMarked) {
        wasMarked = isMarked(scope, account);
        assembly ("memory-safe") { mstore(0, scope) mstore(32, account) tstore(keccak256(0, 64), 1) }
    }

    function isMarked(bytes32 scope, uint256 account) private view returns (bool mark) {
        assembly ("memory-safe") { mstore(0, scope) mstore(32, account) mark := tload(keccak256(0, 64)) }
    }

    function computeTag(Coin memory coin) private view returns (uint256) {
        uint256 size = bytes(coin.symbol).length;
        // A call of an address without code would succeed and pay nothing.
        require(size > 0 && size <= 12 && coin.scale > 0 && coin.token.code.length > 0, "coin has an invalid symbol, scale or token");
        return size << (8 * size) | readFixed(bytes(coin.symbol), 0, size);
    }

    function formatNumber(uint256 value, uint256 base, uint256 lengthMin) private pure returns (bytes memory text) {
        for (; value > 0 || text.length < lengthMin; value /= base) text = abi.encodePacked(bytes16("0123456789abcdef")[value % base], text);
    }

    /// Copies at most 32 bytes of return data, and accepts a token that returns none.
    function callToken(address token, bytes memory input, uint256 gasLimit) private returns (bool isSuccess) {
        assembly ("memory-safe") {
            isSuccess := call(gasLimit, token, 0, add(input, 32), mload(input), 0, 32)
            isSuccess := and(isSuccess, or(iszero(returndatasize()), and(gt(returndatasize(), 31), eq(mload(0), 1))))
        }
    }
}
