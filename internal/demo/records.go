package demo

import (
	"errors"
	"math"
	"math/rand/v2"

	"tidepool.example/tidepool/internal/mesh"
)

// source gives each node that starts its record.
type source struct {
	questions *mesh.Questions
	count     int // the number of nodes that it suggests
	record    func(node int) mesh.Record
	// introduce tells the user what so many nodes will hold.
	introduce func(nodes int) string
}

func openRecords(o Options) (source, error) {
	switch {
	case o.Records != "":
		return openCSV(o)
	case o.Mesh != "" || len(o.Numbers)+len(o.Categories) > 0:
		return source{}, errors.New("--mesh, --number and --category give the types of a file's columns, and so need --records")
	case o.EveryRow:
		return source{}, errors.New("--every-row needs --records")
	}
	file, err := mesh.Parse(mesh.Template("demo", mesh.NewKey(), shortEpoch, nil))
	if err != nil {
		return source{}, err
	}
	introduce := func(int) string { return "The records are made up; --records takes yours from a CSV file.\n" }
	return source{file.Revision.Questions, DefaultNodes, generate, introduce}, nil
}

// generate makes up a broadband line for the questions that `tidepool init` writes.
// Regions differ, so that the model has something to learn.
func generate(node int) mesh.Record {
	regions := []struct {
		name       string
		medianMbps float64
	}{{"north", 8}, {"east", 18}, {"south", 45}, {"west", 25}}
	rng := rand.New(rand.NewPCG(uint64(node), 1))
	region := regions[rng.IntN(len(regions))]
	return mesh.NewRecord(map[string]mesh.Value{
		"uplink_mbps": mesh.Number(math.Round(10*region.medianMbps*math.Exp(0.8*rng.NormFloat64())) / 10),
		"loss":        mesh.Number(math.Round(20*rng.ExpFloat64()) / 10_000),
		"region":      mesh.Category(region.name),
	})
}
