pragma solidity 0.8.37;

import {ERC20} from "@openzeppelin/contracts/token/ERC20/ERC20.sol";
import {Proxy} from "@openzeppelin/contracts/proxy/Proxy.sol";

/// A token with 18 decimals that anyone can mint.
contract PlainToken is ERC20("Coin", "COIN") {
    function mintTokens(address recipient, uint256 amount) external {
        _mint(recipient, amount);
    }
}

/// A token with 6 decimals and a blocklist, as stablecoins have. Anyone can edit the blocklist.
contract BlocklistToken is PlainToken {
    mapping(address account => bool) public isBlocked;

    function decimals() public pure override returns (uint8) {
        return 6;
    }

    function setBlocked(address account, bool value) external {
        isBlocked[account] = value;
    }

    function _update(address from, address to, uint256 amount) internal override {
        require(!isBlocked[from] && !isBlocked[to], "account is on the blocklist");
        super._update(from, to, amount);
    }
}

contract TokenProxy is Proxy {
    address private immutable implementation;

    constructor(address target) {
        implementation = target;
    }

    function _implementation() internal view override returns (address) {
        return implementation;
    }
}

/// A token whose `transfer` misbehaves in a way that depends on the recipient.
contract FaultyToken is PlainToken {
    enum Fault { None, Reverts, ReturnsFalse, ReturnsNothing, ExhaustsGas, ReturnsShortData, RevertsWithLongData, UsesMuchGas, Reenters }

    mapping(address recipient => Fault) private faults;
    bytes private reentrantInput;
    /// Counts the reentrant calls that the caller of `transfer` did not refuse as such.
    uint256 public reentryCount;

    function setFault(address recipient, Fault fault) external {
        faults[recipient] = fault;
    }

    function setReentrantInput(bytes calldata input) external {
        reentrantInput = input;
    }

    function transfer(address recipient, uint256 amount) public override returns (bool) {
        Fault fault = faults[recipient];
        require(fault != Fault.Reverts, "transfer reverts");
        if (fault == Fault.ReturnsFalse) return false;
        if (fault == Fault.ExhaustsGas) assembly ("memory-safe") { invalid() }
        if (fault == Fault.ReturnsShortData) assembly ("memory-safe") { return(0, 1) }
        if (fault == Fault.RevertsWithLongData) assembly ("memory-safe") { revert(mload(0x40), 300000) }
        if (fault == Fault.UsesMuchGas) for (uint256 end = gasleft() - 340_000; gasleft() > end;) {}
        if (fault == Fault.Reenters) {
            (, bytes memory output) = msg.sender.call(reentrantInput);
            if (keccak256(output) != keccak256(abi.encodeWithSignature("Error(string)", "reentrant call"))) reentryCount++;
        }
        super.transfer(recipient, amount);
        if (fault == Fault.ReturnsNothing) assembly ("memory-safe") { return(0, 0) }
        return true;
    }
}

/// A contract account that makes any calls in one transaction.
contract Forwarder {
    function forwardCalls(address[] calldata targets, bytes[] calldata inputs) external {
        for (uint256 index; index < targets.length; index++) {
            (bool isSuccess, bytes memory output) = targets[index].call(inputs[index]);
            if (!isSuccess) assembly ("memory-safe") { revert(add(output, 32), mload(output)) }
        }
    }
}
