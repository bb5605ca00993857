package consensus

func (n *Node) HandOver(successorIndex int) { n.handOver(successorIndex, "a test asks for it") }
