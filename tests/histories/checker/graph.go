package checker

import (
	"sort"
	"strings"

	"cirruskv/histories/history"
)

const realTimeEdge = "real-time"

type edge struct {
	source, target int
	kind           string
}

// dependencyGraph has an edge wherever one transaction must precede another in a serial order.
// Node i is operations[i]. Node len(operations)+i is the completion time of operations[i]; chaining
// those nodes represents the real-time order with a linear number of edges.
type dependencyGraph struct {
	operations []*history.Operation
	nodes      map[*history.Operation]int
	edges      [][]edge
}

func newDependencyGraph(operations []*history.Operation) *dependencyGraph {
	sorted := sortByCompletion(operations)
	count := len(sorted)
	graph := &dependencyGraph{sorted, map[*history.Operation]int{}, make([][]edge, 2*count)}
	for node, operation := range sorted {
		graph.nodes[operation] = node
		graph.addEdge(node, count+node, realTimeEdge)
		if node > 0 {
			graph.addEdge(count+node-1, count+node, realTimeEdge)
		}
		predecessorCount := sort.Search(count, func(index int) bool {
			return getLatestEffectTime(sorted[index]) >= operation.InvocationTime
		})
		if predecessorCount > 0 && !operation.IsHistorical {
			graph.addEdge(count+predecessorCount-1, node, realTimeEdge)
		}
	}
	return graph
}

func (g *dependencyGraph) addEdge(source, target int, kind string) {
	g.edges[source] = append(g.edges[source], edge{source, target, kind})
}

// addDependency ignores a nil operation, which stands for the writer of an unwritten value.
func (g *dependencyGraph) addDependency(source, target *history.Operation, kind string) {
	if source != nil && target != nil && source != target {
		g.addEdge(g.nodes[source], g.nodes[target], kind)
	}
}

// findCycle returns the operations of one cycle and the kinds of the edges that leave them, or nil.
func (g *dependencyGraph) findCycle() (operations []*history.Operation, description string) {
	start := g.findNodeOnCycle()
	if start < 0 {
		return nil, ""
	}
	var kinds []string
	for _, step := range g.findShortestCycle(start) {
		if step.source < len(g.operations) {
			operations = append(operations, g.operations[step.source])
			kinds = append(kinds, step.kind)
		}
	}
	return operations, strings.Join(kinds, ", ")
}

// findNodeOnCycle is a depth-first search. It returns -1 if the graph is acyclic.
func (g *dependencyGraph) findNodeOnCycle() int {
	isOnStack, isVisited := make([]bool, len(g.edges)), make([]bool, len(g.edges))
	var visitNode func(node int) int
	visitNode = func(node int) int {
		if isOnStack[node] {
			return node
		}
		if isVisited[node] {
			return -1
		}
		isOnStack[node], isVisited[node] = true, true
		for _, next := range g.edges[node] {
			if found := visitNode(next.target); found >= 0 {
				return found
			}
		}
		isOnStack[node] = false
		return -1
	}
	// Starting from the latest operation keeps the recursion shallow.
	for node := len(g.operations) - 1; node >= 0; node-- {
		if found := visitNode(node); found >= 0 {
			return found
		}
	}
	return -1
}

// findShortestCycle is a breadth-first search from start, which must lie on a cycle.
func (g *dependencyGraph) findShortestCycle(start int) []edge {
	incoming := map[int]edge{}
	for queue := []int{start}; incoming[start].kind == ""; queue = queue[1:] {
		for _, next := range g.edges[queue[0]] {
			if _, isReached := incoming[next.target]; !isReached {
				incoming[next.target] = next
				queue = append(queue, next.target)
			}
		}
	}
	cycle := []edge{incoming[start]}
	for cycle[0].source != start {
		cycle = append([]edge{incoming[cycle[0].source]}, cycle...)
	}
	return cycle
}
