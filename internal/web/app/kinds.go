package app

import (
	"cmp"
	"path"
	"slices"
	"strings"

	"golang.org/x/text/collate"
	"golang.org/x/text/language"

	"vouch/internal/wire"
)

// kind is how a file is shown. It goes by the name.
type kind struct {
	Icon      string
	Preview   string // The template's way of showing it, if any.
	Thumbnail bool
	mediaType string
}

var kinds = func() map[string]kind {
	all := map[string]kind{}
	add := func(k kind, extensions string) {
		for entry := range strings.FieldsSeq(extensions) {
			extension, subtype, _ := strings.Cut(entry, "=")
			one := k
			if strings.HasSuffix(k.mediaType, "/") {
				one.mediaType += cmp.Or(subtype, extension)
			}
			all["."+extension] = one
		}
	}
	add(kind{"image", "image", true, "image/"}, "jpg=jpeg jpeg png gif webp bmp")
	add(kind{"image", "image", false, "image/"}, "avif svg=svg+xml")
	add(kind{"image", "converted", true, ""}, "tif tiff psd psb")
	add(kind{Icon: "image"}, "exr hdr dpx tga dds heic kra xcf ai cr2 cr3 nef arw dng")
	add(kind{"video", "video", false, "video/"}, "mp4 m4v=mp4 mov=quicktime webm mkv=x-matroska ogv=ogg")
	add(kind{Icon: "video"}, "avi mxf r3d braw")
	add(kind{"audio", "audio", false, "audio/"}, "mp3=mpeg wav flac ogg opus=ogg m4a=mp4 aac")
	add(kind{Icon: "text", Preview: "text"}, "txt md csv json xml yaml yml toml ini log html css js py sh go c h cpp rs lua glsl usda nk edl srt fountain")
	add(kind{Icon: "text"}, "pdf doc docx odt xlsx pptx")
	add(kind{Icon: "scene"}, "blend ma mb fbx obj abc usd usdc usdz gltf glb hip c4d max ztl stl")
	return all
}()

func kindOf(r *wire.Revision) kind {
	if r.Kind != wire.Kind_FILE {
		return kind{Icon: map[wire.Kind]string{wire.Kind_DIRECTORY: "folder", wire.Kind_SYMLINK: "link"}[r.Kind]}
	}
	k := kinds[strings.ToLower(path.Ext(string(r.Place.Name)))]
	k.Icon, k.mediaType = cmp.Or(k.Icon, "file"), cmp.Or(k.mediaType, "application/octet-stream")
	return k
}

// sortItems puts directories first, and frame 9 before frame 10.
func sortItems(items []item) {
	names := collate.New(language.Und, collate.Numeric)
	rank := map[bool]int{true: 0, false: 1}
	slices.SortStableFunc(items, func(x, y item) int {
		return cmp.Or(rank[x.IsDirectory()]-rank[y.IsDirectory()], names.CompareString(x.Name, y.Name))
	})
}
